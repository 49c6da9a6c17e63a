package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.ebb.api.codec.Bytes;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

class StateJsonTest {
  sealed interface Event {}

  record Closed() implements Event {}

  record Paid(int cents) implements Event {}

  sealed interface Order extends Event {
    record Created(int id) implements Order {}
  }

  sealed interface Payment extends Event {
    record Created(int id) implements Payment {}
  }

  record History(Event last, List<Event> all) {}

  record Mean(int sum, @JsonProperty("n") int count) {
    public int getAverage() {
      return sum / count;
    }

    public Mean getNegated() {
      return new Mean(-sum, count);
    }
  }

  record Flat(@JsonUnwrapped(prefix = "mean_") Mean mean) {}

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Account(String userName, int visitCount) {
    public String getUserName() {
      return userName;
    }
  }

  record Refunded(@JsonUnwrapped Paid paid) implements Event {}

  record Retried(@JsonUnwrapped(prefix = "first_") Event first) implements Event {}

  record Envelope(@JsonUnwrapped Event event) {}

  record Pair(@JsonUnwrapped Paid paid, @JsonUnwrapped Order order) {}

  static final class Basket {
    public List<String> getItems() {
      return List.of();
    }

    public String getFirst() {
      throw new IllegalStateException("empty");
    }
  }

  @Test
  void namesSubtypesAtAnyDepth() {
    assertThat(formatValue(new Paid(7))).isEqualTo("{'@subtype':'Paid','cents':7}");
    assertThat(formatValue(new History(new Closed(), List.of(new Paid(7)))))
        .isEqualTo("{'last':{'@subtype':'Closed'},'all':[{'@subtype':'Paid','cents':7}]}");
  }

  @Test
  void distinguishesSubtypesWithEqualSimpleNames() {
    for (Event event : List.of(new Order.Created(1), new Payment.Created(1))) {
      assertThat(formatValue(event))
          .isEqualTo("{'@subtype':'%s','id':1}", event.getClass().getName());
    }
  }

  @Test
  void writesOnlyComponentsOfRecord() {
    assertThat(formatValue(new Mean(3, 0))).isEqualTo("{'sum':3,'n':0}");
    assertThat(formatValue(new Flat(new Mean(3, 0)))).isEqualTo("{'mean_sum':3,'mean_n':0}");
  }

  @Test
  void writesRenamedComponentThatHasGetter() {
    assertThat(formatValue(new Account("a", 2))).isEqualTo("{'user_name':'a','visit_count':2}");
  }

  @Test
  void writesUnwrappedSubtypeInSubtype() {
    assertThat(formatValue(new Refunded(new Paid(7))))
        .isEqualTo("{'@subtype':'Refunded','paid.@subtype':'Paid','cents':7}");
  }

  @Test
  void writesUnwrappedSubtypeWithPrefix() {
    assertThat(formatValue(new Retried(new Retried(new Paid(7)))))
        .isEqualTo(
            "{'@subtype':'Retried','first.@subtype':'Retried',"
                + "'first.first.@subtype':'Paid','first_first_cents':7}");
  }

  @Test
  void namesEachUnwrappedSubtype() {
    assertThat(formatValue(new Envelope(new Closed()))).isEqualTo("{'event.@subtype':'Closed'}");
    assertThat(formatValue(new Pair(new Paid(7), new Order.Created(1))))
        .isEqualTo(
            "{'paid.@subtype':'Paid','cents':7,'order.@subtype':'%s','id':1}",
            Order.Created.class.getName());
  }

  @Test
  void writesOtherPropertiesIfGetterThrows() {
    assertThat(formatValue(new Basket()))
        .isEqualTo(
            "{'first':'the getter threw java.lang.IllegalStateException: empty','items':[]}");
  }

  @Test
  void omitsComponentsThatJacksonIgnores() {
    @JsonIgnoreProperties("name")
    record Hidden(
        @JsonIgnore long count,
        @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String code,
        String name,
        int id) {}

    assertThat(formatValue(new Hidden(7, "c", "n", 1))).isEqualTo("{'id':1}");
  }

  @Test
  void writesBytesLikeByteArray() {
    assertThat(formatValue(List.of(new Bytes(new byte[] {1, 2, 3}, 1, 1))))
        .isEqualTo(formatValue(List.of(new byte[] {2})));
  }

  private static String formatValue(Object value) {
    String json = StateJson.formatStates(Map.of("state", value));
    return json.substring("{'state':".length(), json.length() - 1).replace('"', '\'');
  }
}
