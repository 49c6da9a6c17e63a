package dev.ebb.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency rules of all modules in {@code ebb.jar}. Maven forbids cycles between modules. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.ebb");

  @Test
  void packagesHaveNoCycles() {
    // A package and its compat subpackage use each other.
    slices()
        .matching("dev.ebb.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            DescribedPredicate.alwaysTrue(), JavaClass.Predicates.resideInAPackage("..compat.."))
        .check(CLASSES);
  }

  @Test
  void protocolLogicUsesNoSystemClockThreadsOrIo() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.ebb.cluster..",
            "dev.ebb.coordinator..",
            "dev.ebb.log..",
            "dev.ebb.planner..",
            "dev.ebb.runtime..",
            "dev.ebb.state..",
            "dev.ebb.worker..")
        .and()
        .resideOutsideOfPackages(
            "..cluster.security",
            "..cluster.system",
            "..coordinator.consensus",
            "..state.objects",
            "..runtime.graph")
        .should()
        .dependOnClassesThat(
            belongToAnyOf(
                Thread.class,
                Executors.class,
                ThreadLocalRandom.class,
                Files.class,
                FileChannel.class,
                Socket.class))
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .because("the simulation replaces only the interfaces in dev.ebb.cluster.io")
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "io.netty.., dev.ebb.cluster.system dev.ebb.cluster.security dev.ebb.gateway.kafka",
    "org.apache.kafka.., dev.ebb.gateway.. dev.ebb.cli..",
    "org.apache.ratis.., dev.ebb.coordinator.consensus",
    "software.amazon.., dev.ebb.state.objects dev.ebb.cli.."
  })
  void libraryIsUsedOnlyByItsAdapters(String libraryPackage, String adapterPackages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(adapterPackages.split(" "))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }
}
