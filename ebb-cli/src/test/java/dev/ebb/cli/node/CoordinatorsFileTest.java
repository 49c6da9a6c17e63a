package dev.ebb.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.system.ConfigurationException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorsFileTest {
  @TempDir Path directory;

  @Test
  void restartsWithAnOptionThatAChangeHasOutdated() {
    CoordinatorList first = loadList(createList(1, 2, 3));
    first.applyAnnouncement(createList(1, 2, 3));
    first.applyAnnouncement(createList(1, 4, 5));

    CoordinatorList restarted = loadList(createList(1, 2, 3));

    assertThat(restarted.getAddresses()).isEqualTo(createList(1, 4, 5));
    assertThatCode(() -> restarted.applyAnnouncement(createList(1, 4))).doesNotThrowAnyException();
  }

  @Test
  void refusesAnEditedOptionOfACoordinatorAtEachStart() {
    loadList(createList(1, 2, 3)).applyAnnouncement(createList(1, 2, 3));
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(
              () -> loadList(createList(1, 2, 3, 4)).applyAnnouncement(createList(1, 2, 3)))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("coordinators are 1=host:1,2=host:2,3=host:3;");
    }
  }

  @Test
  void acceptsANodeThatIsStillToBeAdded() {
    CoordinatorList list = loadList(createList(1, 2, 3, 4));
    list.applyAnnouncement(createList(3, 4));
    list.applyAnnouncement(createList(1, 3, 4));
    assertThat(list.getAddresses()).isEqualTo(createList(1, 3, 4));
  }

  @Test
  void keepsAnEditedAddressWhileTheLeaderHasTheOldOne() {
    loadList(createList(1, 2, 3)).applyAnnouncement(createList(1, 2, 3));
    SortedMap<NodeId, Address> edited = createList(1, 2, 3);
    edited.put(new NodeId(3), new Address("other-host", 3));

    CoordinatorList list = loadList(edited);
    list.applyAnnouncement(createList(1, 2, 3));

    assertThat(list.getAddresses()).isEqualTo(edited);
  }

  private CoordinatorList loadList(SortedMap<NodeId, Address> configured) {
    return new CoordinatorsFile(directory, new NodeId(1), configured, Runnable::run).loadList();
  }

  private static SortedMap<NodeId, Address> createList(int... ids) {
    var addresses = new TreeMap<NodeId, Address>();
    for (int id : ids) {
      addresses.put(new NodeId(id), new Address("host", id));
    }
    return addresses;
  }
}
