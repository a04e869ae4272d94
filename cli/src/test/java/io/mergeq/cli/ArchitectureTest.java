package io.mergeq.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.CanBeAnnotated.Predicates.annotatedWith;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.CanBeAnnotated;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.core.snapshot.QueueSnapshot;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final String CORE = "io.mergeq.core..";
    private static final String PLANNER = "io.mergeq.planner..";
    private static final String API_MAPPING = "io.mergeq.api.mapping";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.mergeq.core", "io.mergeq.planner", "io.mergeq.api", "io.mergeq.coordinator");
    private static final Class<?>[] GROUND_TRUTH_TYPES = {
        Payload.class,
        Submission.class,
        FinalChange.class,
        BuildRequest.class,
        QueueStateMachine.class,
        ClusterSnapshot.class,
        QueueSnapshot.class,
        ChangeHistory.class
    };

    @Test
    void plannerUsesNoTypeThatHoldsGroundTruth() {
        noClasses()
                .that()
                .resideInAPackage(PLANNER)
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(GROUND_TRUTH_TYPES)
                .check(CLASSES);
    }

    @Test
    void plannerUsesNoProjectPackageOtherThanCore() {
        noClasses()
                .that()
                .resideInAPackage(PLANNER)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.mergeq\\.(?!core\\.|planner\\.).*|java\\.lang\\.reflect\\..*")
                .check(CLASSES);
    }

    @Test
    void plannerInputsExposeNoGroundTruth() {
        Set<Class<?>> reachableTypes = new HashSet<>();
        Stream.of(QueueView.class, Transition.class, ChangeOutcome.class)
                .forEach(input -> collectReachableTypes(CLASSES.get(input), reachableTypes));

        assertThat(reachableTypes)
                .contains(PendingChange.class, BuildReport.class, QueueEvent.BuildFunded.class)
                .doesNotContain(GROUND_TRUTH_TYPES);
    }

    @Test
    void apiUsesCoreOnlyInItsMappingPackage() {
        noClasses()
                .that()
                .resideInAPackage("io.mergeq.api..")
                .and()
                .resideOutsideOfPackage(API_MAPPING)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(CORE, API_MAPPING)
                .check(CLASSES);
    }

    @Test
    void coreUsesNoIoClockThreadsOrRandomness() {
        classes()
                .that()
                .resideInAPackage(CORE)
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        CORE,
                        "",
                        "java.lang",
                        "java.lang.annotation",
                        "java.util",
                        "java.util.function",
                        "java.util.stream",
                        "java.nio",
                        "org.roaringbitmap..",
                        "org.jspecify.annotations")
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAPackage(CORE)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.(lang|util)\\.(System|Runtime|Process.*|Thread.*|Timer.*|.*Random|UUID|Date|.*Calendar|Scanner)")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(StrictMath.class, "random")
                .orShould()
                .callMethod(Collections.class, "shuffle", List.class)
                .check(CLASSES);
    }

    @Test
    void coordinatorSubpackagesHaveNoCycle() {
        slices().matching("io.mergeq.coordinator.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void corePackagesHaveNoCycle() {
        slices().matching("io.mergeq.(**)").should().beFreeOfCycles().check(CLASSES.that(resideInAPackage(CORE)));
    }

    @Test
    void otherModulesUseNoInternalPartOfCore() {
        noClasses()
                .that()
                .resideOutsideOfPackage(CORE)
                .should()
                .dependOnClassesThat()
                .areAnnotatedWith(Internal.class)
                .orShould()
                .accessTargetWhere(target(annotatedWith(Internal.class)))
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("io.mergeq"));
    }

    /** The release archive holds this module's runtime class path, which is a subset of this test's. */
    @Test
    void classPathHasNoFaultInjection() {
        assertThat(new ClassFileImporter().importPackages("io.mergeq.faults")).isEmpty();
    }

    /** Follows subtypes, and the types of public fields and method results. */
    private static void collectReachableTypes(JavaClass type, Set<Class<?>> reachableTypes) {
        if (!CLASSES.contain(type.getName()) || !isApi(type) || !reachableTypes.add(type.reflect())) {
            return;
        }
        Set<JavaClass> successors = new HashSet<>(type.getAllSubclasses());
        type.getAllMethods().stream()
                .filter(ArchitectureTest::isApi)
                .forEach(method -> successors.addAll(method.getReturnType().getAllInvolvedRawTypes()));
        type.getAllFields().stream()
                .filter(ArchitectureTest::isApi)
                .forEach(field -> successors.addAll(field.getType().getAllInvolvedRawTypes()));
        successors.forEach(successor -> collectReachableTypes(successor, reachableTypes));
    }

    private static <T extends HasModifiers & CanBeAnnotated> boolean isApi(T element) {
        return element.getModifiers().contains(JavaModifier.PUBLIC) && !element.isAnnotatedWith(Internal.class);
    }
}
