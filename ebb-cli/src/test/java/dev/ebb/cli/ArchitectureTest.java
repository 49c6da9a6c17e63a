package dev.ebb.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaStaticInitializer;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.worker.task.Task;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dependency rules of all modules in {@code ebb.jar}. Maven forbids cycles between modules. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.ebb");

  @Test
  void packagesHaveNoCycles() {
    // Compat code and its entry points use each other.
    slices()
        .matching("dev.ebb.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            DescribedPredicate.alwaysTrue(), JavaClass.Predicates.resideInAPackage("..compat.."))
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "context", "execution", "ingress", "output", "scheduler"})
  void partsOfATaskKnowNoConcreteTask(String packageName) {
    noClasses()
        .that()
        .resideInAPackage("dev.ebb.worker." + packageName)
        .should()
        .transitivelyDependOnClassesThat(belongToAnyOf(Task.class))
        .check(CLASSES);
  }

  @Test
  void onlyTablesOfDecodersNameAnEarlierRevision() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..compat..")
        .should()
        .accessFieldWhere(
            describe(
                "a method reads a numbered revision",
                (JavaFieldAccess access) ->
                    access.getTargetOwner().isEquivalentTo(Revision.class)
                        && !access.getName().equals("LATEST")
                        && !(access.getOrigin() instanceof JavaStaticInitializer)))
        .because("only stored formats differ between revisions")
        .check(CLASSES);
  }

  @Test
  void earlierBehaviorIsReachedOnlyThroughItsEntryPoints() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..compat..")
        .should()
        .accessTargetWhere(
            describe(
                "it bypasses the decoders and the upgrades", ArchitectureTest::bypassesEntryPoints))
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
    "io.netty.., dev.ebb.admin.http dev.ebb.cluster.system dev.ebb.cluster.security"
        + " dev.ebb.gateway.kafka",
    "org.apache.kafka.., dev.ebb.gateway.. dev.ebb.connectors.. dev.ebb.cli..",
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

  private static boolean bypassesEntryPoints(JavaAccess<?> access) {
    JavaClass target = access.getTargetOwner();
    if (!target.getPackageName().contains(".compat")
        || target.getPackageName().equals(Revision.class.getPackageName())) {
      return false;
    }
    boolean isDecoder =
        target.getSimpleName().matches(".*Decoders?")
            || target.isRecord()
            || (access instanceof JavaMethodCall call
                && call.getTarget().getRawReturnType().isAssignableTo(Codec.class));
    boolean isGuarded =
        access.getOriginOwner().getDirectDependenciesFromSelf().stream()
            .map(Dependency::getTargetClass)
            .anyMatch(belongToAnyOf(LegacyForm.class));
    boolean selectsStoredForm =
        List.of("HandleFactory", "Json", "SchemaComparator")
            .contains(access.getOriginOwner().getSimpleName());
    return !isDecoder
        && !target.getSimpleName().endsWith("Upgrade")
        && !isGuarded
        && !selectsStoredForm;
  }
}
