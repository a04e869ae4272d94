package io.mergeq.testpool;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A compiled Maven module. */
record TestModule(Path directory) {
    static List<TestModule> listModules(Path checkout) throws IOException {
        try (Stream<Path> directories = Files.list(checkout)) {
            return directories
                    .filter(directory -> Files.exists(directory.resolve("pom.xml")))
                    .sorted()
                    .map(TestModule::new)
                    .toList();
        }
    }

    String getName() {
        return directory.getFileName().toString();
    }

    Path getOutputDirectory() {
        return directory.resolve("target");
    }

    String readClasspath() throws IOException {
        return String.join(
                File.pathSeparator,
                getTestClassDirectory().toString(),
                getOutputDirectory().resolve("classes").toString(),
                Files.readString(getOutputDirectory().resolve("test-classpath")));
    }

    List<TestClass> listTestClasses() throws IOException {
        Path root = getTestClassDirectory();
        List<TestClass> classes = new ArrayList<>();
        if (Files.isDirectory(root)) {
            try (Stream<Path> files = Files.walk(root)) {
                files.map(file -> root.relativize(file).toString())
                        .filter(path -> path.endsWith(".class"))
                        .sorted()
                        .map(path -> new TestClass(
                                this, path.replaceFirst("\\.class$", "").replace(File.separatorChar, '.')))
                        .filter(TestClass::hasTestName)
                        .forEach(classes::add);
            }
        }
        return classes;
    }

    private Path getTestClassDirectory() {
        return getOutputDirectory().resolve("test-classes");
    }
}
