package io.mergeq.git.targets;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * A seeded project for one build tool. Each unit has a source file and two tests. The test {@code flaky} fails if that file has {@link
 * #FLAKE}, and the other if it has {@link #DEFECT} or the file of the unit's dependency has {@link #INCOMPATIBILITY}. The first unit's
 * test {@code flaky} is quarantined, and passes if {@link #REFERENCE_VARIABLE} is set.
 *
 * @param sourcePaths the source file of each unit
 * @param structuralEdits the edits of build files. Each replaces some files
 */
record RandomProject(
        Map<String, String> files,
        List<String> sourcePaths,
        List<Map<String, String>> structuralEdits,
        String quarantinedTarget,
        String quarantinedTest) {
    static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();
    static final String FLAKE = "FLAKE";
    static final String DEFECT = "DEFECT";
    static final String INCOMPATIBILITY = "INCOMPATIBLE";
    static final String REFERENCE_VARIABLE = "EXCUSES_FLAKE";

    /** Its runner stops at the first failure. */
    private static final String BAZEL_RULES = """
            def write_test(context):
                paths = [file.short_path for file in context.files.data]
                script = '''#!/bin/sh
            if [ "$MERGEQ_SKIPPED_TESTS" != Cart#flaky ] && [ -z "%s" ] && grep -q FLAKE '%s'; then
              echo '<testsuite><testcase classname="Cart" name="flaky"><failure/></testcase></testsuite>' >"$XML_OUTPUT_FILE"; exit 1
            fi
            ! grep DEFECT '%s' && ! grep INCOMPATIBLE '%s'
            ''' % (context.attr.excuse, paths[0], paths[0], paths[1] if len(paths) > 1 else '/dev/null')
                file = context.actions.declare_file('test.sh')
                context.actions.write(file, script, is_executable = True)
                return [DefaultInfo(executable = file, runfiles = context.runfiles(context.files.data))]
            unit_test = rule(write_test, test = True, attrs = {'data': attr.label_list(allow_files = True), 'excuse': attr.string()})
            """;

    static RandomProject createForBazel(Random random) {
        List<String> packages = shuffleNames(random, "cart", "c#", "libs", "libs/text", "libs/text/a+b");
        List<String> names = shuffleNames(random, "test", "source#unit", "all", "a,b@c", "a=b");
        List<String> tags = new ArrayList<>(shuffleNames(random, "'manual'", "'manual'", "'slow'", ""));
        tags.add(0, "");
        Map<String, String> files = new HashMap<>();
        List<Map<String, String>> edits = new ArrayList<>();
        for (int index = 0; index < packages.size(); index++) {
            String dependency = index == 0 ? "" : "'//" + packages.get(random.nextInt(index)) + ":source'";
            String text = """
                    load('//:rules.bzl', 'unit_test')
                    load('//config:files.scl', 'SOURCE')
                    filegroup(name = 'source', srcs = [SOURCE], visibility = ['//visibility:public'])
                    unit_test(name = '%s', data = [':source', %s], tags = [%s], excuse = '%s')
                    """.formatted(
                            names.get(index), dependency, tags.get(index), index == 0 ? "$" + REFERENCE_VARIABLE : "");
            if (tags.get(index).equals("'manual'") && tags.indexOf("'manual'") == index) {
                text += "test_suite(name = 'suite', tests = [':" + names.get(index) + "'])\n";
            } else if (tags.get(index).equals("'manual'")) {
                edits.add(Map.of(packages.get(index) + "/BUILD", text.replace("[':source',", "['missing.txt',")));
            }
            files.put(packages.get(index) + "/BUILD", text);
        }
        edits.add(Map.of("config/files.scl", "SOURCE = 'missing.txt'"));
        files.putAll(Map.of(
                "WORKSPACE", "",
                "BUILD", "",
                "rules.bzl", BAZEL_RULES,
                "config/BUILD", "filegroup(name = 'srcs', srcs = glob(['**']))",
                "config/files.scl", "SOURCE = 'source.txt'",
                ".bazelrc",
                        """
                        common --noenable_bzlmod --experimental_repository_disable_download --experimental_enable_scl_dialect
                        test --spawn_strategy=local --strategy=TestRunner=local --test_env=%s %s
                        """.formatted(
                                        REFERENCE_VARIABLE,
                                        shuffleNames(random, "--build_manual_tests", "--test_tag_filters=-slow", "")
                                                .get(0))));
        return new RandomProject(
                files,
                packages.stream().map(name -> name + "/source.txt").toList(),
                edits,
                "//" + packages.get(0) + ":" + names.get(0),
                "Cart#flaky");
    }

    /** All modules have the same artifact id. An aggregator that is no parent lists the first two. */
    static RandomProject createForMaven(Random random) throws IOException {
        List<String> modules = new ArrayList<>(shuffleNames(random, "libs/api-v1", "libs/a b"));
        modules.add("app");
        Map<String, String> files = new HashMap<>();
        List<String> sourcePaths = new ArrayList<>();
        int dependencyIndex = 0;
        for (int index = 0; index < modules.size(); index++) {
            String module = modules.get(index);
            boolean isApplication = index == modules.size() - 1;
            dependencyIndex = random.nextInt(2);
            String dependency =
                    "<dependencies><dependency><groupId>example</groupId><artifactId>api</artifactId><version>"
                            + dependencyIndex + "</version></dependency></dependencies>";
            files.put(
                    module + "/pom.xml",
                    isApplication ? formatPom("..", "app", 1, dependency) : formatPom("../..", "api", index, ""));
            sourcePaths.add(module + "/src/main/resources/source" + index);
            files.put(module + "/src/test/java/CartTest.java", """
                    import org.junit.jupiter.api.Test;
                    class CartTest {
                        boolean has(int index, String text) throws Exception {
                            return new java.util.Scanner(getClass().getResourceAsStream("/source" + index)).findInLine(text) != null;
                        }
                        @Test void flaky() throws Exception { assert !has(%1$d, "FLAKE") || (%1$d == 0 && System.getenv("%2$s") != null); }
                        @Test void real() throws Exception { assert !has(%1$d, "DEFECT") && !(%3$b && has(%4$d, "INCOMPATIBLE")); }
                    }
                    """.formatted(
                            index, REFERENCE_VARIABLE, isApplication, dependencyIndex));
        }
        String plugins = Pattern.compile(
                        "<artifactId>maven-(resources|compiler|surefire|jar)-plugin</artifactId>\\s*<version>.*</version>")
                .matcher(Files.readString(CHECKOUT.resolve("pom.xml")))
                .results()
                .map(match -> "<plugin>" + match.group() + "</plugin>")
                .collect(Collectors.joining());
        files.put("pom.xml", """
                <project><modelVersion>4.0.0</modelVersion><groupId>example</groupId><artifactId>root</artifactId><version>1</version>
                <packaging>pom</packaging><modules><module>libs</module><module>app</module></modules>
                <properties><argLine>-XX:TieredStopAtLevel=1</argLine></properties>
                <dependencies><dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId>
                <version>%s</version><scope>test</scope></dependency></dependencies>
                <build><pluginManagement><plugins>%s</plugins></pluginManagement></build></project>
                """.formatted(Test.class.getPackage().getImplementationVersion(), plugins));
        String used = formatModule(modules.get(dependencyIndex));
        String unused = formatModule(modules.get(1 - dependencyIndex));
        String profile =
                "<modules>%s</modules><profiles><profile><id>legacy</id><modules>%s</modules></profile></profiles>";
        files.put("libs/pom.xml", formatAggregator("<modules>" + used + unused + "</modules>"));
        return new RandomProject(
                files,
                sourcePaths,
                List.of(Map.of("libs/pom.xml", formatAggregator(profile.formatted(unused, used)))),
                modules.get(0),
                "CartTest#flaky");
    }

    /** A defect crashes Jest after its last test. */
    static RandomProject createForNpm(Random random) {
        List<String> workspaces = shuffleNames(random, "cart", "cart/plugin", "libs/a b", "libs/(x)");
        Map<String, String> files = new HashMap<>();
        for (int index = 0; index < workspaces.size(); index++) {
            String dependency = "@shop/unit" + random.nextInt(Math.max(1, index));
            String field = shuffleNames(random, "dependencies", "devDependencies", "peerDependencies")
                    .get(0);
            files.put(workspaces.get(index) + "/package.json", """
                    {"name": "@shop/unit%d", "version": "1.0.0", "scripts": {"test": "jest"}, "%s": {%s}}
                    """.formatted(
                            index, field, index == 0 ? "" : "\"" + dependency + "\": \"*\""));
            files.put(workspaces.get(index) + "/a.test.js", """
                    const has = (path, text) => require('fs').readFileSync(require.resolve(path), 'utf8').includes(text);
                    test('flaky', () => { if (has('./source.txt', 'FLAKE') && !(%1$d === 0 && process.env.%2$s)) throw new Error(); });
                    test('real', () => {
                      if (has('./source.txt', 'DEFECT')) setTimeout(() => { throw new Error(); });
                      if (%1$d > 0 && has('%3$s/source.txt', 'INCOMPATIBLE')) throw new Error();
                    });
                    """.formatted(index, REFERENCE_VARIABLE, dependency));
        }
        files.put("package.json", "{\"workspaces\": [\"cart\", \"cart/plugin\", \"libs/*\"]}");
        String manifest = workspaces.get(0) + "/package.json";
        return new RandomProject(
                files,
                workspaces.stream().map(name -> name + "/source.txt").toList(),
                List.of(Map.of(
                        manifest,
                        files.getOrDefault(manifest, "").replace("\"jest\"", "\"jest\", \"posttest\": \"false\""))),
                workspaces.get(0),
                workspaces.get(0) + "/a.test.js#flaky");
    }

    private static String formatModule(String directory) {
        return "<module>" + Path.of(directory).getFileName() + "</module>";
    }

    private static String formatAggregator(String content) {
        return formatPom("..", "libs", 1, "<packaging>pom</packaging>" + content);
    }

    private static String formatPom(String parentPath, String artifactId, int version, String content) {
        return """
                <project><modelVersion>4.0.0</modelVersion><parent><groupId>example</groupId><artifactId>root</artifactId>
                <version>1</version><relativePath>%s</relativePath></parent><artifactId>%s</artifactId><version>%d</version>%s</project>
                """.formatted(parentPath, artifactId, version, content);
    }

    private static List<String> shuffleNames(Random random, String... names) {
        List<String> shuffled = new ArrayList<>(List.of(names));
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
