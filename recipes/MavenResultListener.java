package mergeq;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.inject.Inject;
import javax.inject.Named;
import javax.inject.Singleton;
import org.apache.maven.AbstractMavenLifecycleParticipant;
import org.apache.maven.execution.BuildSuccess;
import org.apache.maven.execution.BuildSummary;
import org.apache.maven.execution.MavenSession;
import org.apache.maven.model.Plugin;
import org.apache.maven.plugin.BuildPluginManager;
import org.apache.maven.plugin.InvalidPluginDescriptorException;
import org.apache.maven.plugin.MojoExecution;
import org.apache.maven.plugin.MojoExecutionException;
import org.apache.maven.plugin.MojoFailureException;
import org.apache.maven.plugin.MojoNotFoundException;
import org.apache.maven.plugin.PluginConfigurationException;
import org.apache.maven.plugin.PluginDescriptorParsingException;
import org.apache.maven.plugin.PluginManagerException;
import org.apache.maven.plugin.PluginNotFoundException;
import org.apache.maven.plugin.PluginParameterExpressionEvaluator;
import org.apache.maven.plugin.PluginResolutionException;
import org.apache.maven.plugin.descriptor.MojoDescriptor;
import org.apache.maven.plugin.descriptor.PluginDescriptor;
import org.apache.maven.project.MavenProject;
import org.codehaus.plexus.classworlds.realm.ClassRealm;
import org.codehaus.plexus.component.configurator.expression.ExpressionEvaluationException;
import org.codehaus.plexus.util.xml.Xpp3Dom;
import org.eclipse.aether.RepositorySystemSession;
import org.eclipse.aether.repository.RemoteRepository;
import org.eclipse.sisu.Priority;

/**
 * The core extension with which maven_results.py learns each module's result. It is compiled for each build, as Java 8.
 *
 * <p>It appends lines to the file {@code events}: a type, a module's directory and further fields, separated by tabs.
 */
@Named("mergeq")
@Singleton
public final class MavenResultListener extends AbstractMavenLifecycleParticipant {
    private static final Path DIRECTORY = Paths.get(System.getenv("MERGEQ_MAVEN_DIRECTORY"));

    /** The key of a project's original directory. Some plugins later replace its POM with one in another directory. */
    private static final String DIRECTORY_KEY = "mergeq.directory";

    @Override
    public void afterProjectsRead(MavenSession session) {
        for (MavenProject project : session.getProjects()) {
            project.setContextValue(DIRECTORY_KEY, project.getBasedir());
        }
    }

    @Override
    public void afterSessionEnd(MavenSession session) {
        for (MavenProject project : session.getProjects() == null ? new ArrayList<MavenProject>() : session.getProjects()) {
            BuildSummary summary = session.getResult().getBuildSummary(project);
            writeEvent(summary == null ? "skipped" : summary instanceof BuildSuccess ? "success" : "failure", project);
        }
    }

    private static String getDirectory(MavenProject project) {
        Object directory = project.getContextValue(DIRECTORY_KEY);
        return String.valueOf(directory == null ? project.getBasedir() : directory);
    }

    private static synchronized void writeEvent(String type, MavenProject project, String... fields) {
        String line = type + "\t" + getDirectory(project) + (fields.length == 0 ? "" : "\t" + String.join("\t", fields));
        try {
            Files.write(DIRECTORY.resolve("events"), Collections.singleton(line), UTF_8, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Continues after failed tests, and leaves their verdict to the recipe. Unlike with {@code maven.test.failure.ignore}, a crash, a
     * timeout and the failure of another plugin still fail the module.
     */
    @Named("default")
    @Singleton
    @Priority(10)
    public static final class TestRunner implements BuildPluginManager {
        private static final List<String> TEST_PLUGINS = Arrays.asList("maven-surefire-plugin", "maven-failsafe-plugin");

        private final List<BuildPluginManager> managers;

        @Inject
        public TestRunner(List<BuildPluginManager> managers) {
            this.managers = managers;
        }

        @Override
        public void executeMojo(MavenSession session, MojoExecution execution)
                throws MojoFailureException, MojoExecutionException, PluginConfigurationException, PluginManagerException {
            MavenProject project = session.getCurrentProject();
            boolean hasSucceeded = false;
            try {
                if (!TEST_PLUGINS.contains(execution.getArtifactId())) {
                    getDelegate().executeMojo(session, execution);
                } else if (Files.readAllLines(DIRECTORY.resolve("untested")).contains(getDirectory(project))) {
                    System.out.println("[INFO] Tests are skipped, because this build only needs the module as a dependency.");
                    writeEvent("untested", project);
                    disableCacheWrites(session);
                } else {
                    runTests(session, execution, project);
                }
                hasSucceeded = true;
            } catch (IOException | ExpressionEvaluationException e) {
                throw new MojoExecutionException("cannot collect the test reports: " + e, e);
            } finally {
                if (!hasSucceeded) {
                    writeEvent("failure", project);
                }
            }
        }

        private void runTests(MavenSession session, MojoExecution execution, MavenProject project)
                throws MojoFailureException, MojoExecutionException, PluginConfigurationException, PluginManagerException,
                        IOException, ExpressionEvaluationException {
            Xpp3Dom configuration = execution.getConfiguration();
            if (configuration.getChild("skipAfterFailureCount") != null) {
                configuration.getChild("skipAfterFailureCount").setValue("0");
                execution.setConfiguration(configuration);
            }
            File reportDirectory = findReportDirectory(session, execution);
            Map<File, Object> previousReports = listReports(reportDirectory);
            MojoFailureException failure = null;
            try {
                getDelegate().executeMojo(session, execution);
            } catch (MojoFailureException e) {
                if (e.getCause() != null || String.valueOf(e.getMessage()).matches("(?s).*(was a timeout|failOnFlakeCount).*")) {
                    throw e;
                }
                failure = e;
            } finally {
                // A later execution can overwrite a report.
                List<String> fields = new ArrayList<>(Collections.singleton(execution.getGoal()));
                for (Map.Entry<File, Object> report : listReports(reportDirectory).entrySet()) {
                    if (!report.getValue().equals(previousReports.get(report.getKey()))) {
                        Path copy = Files.createTempDirectory(DIRECTORY, "report").resolve("report.xml");
                        fields.add(Files.copy(report.getKey().toPath(), copy).toString());
                    }
                }
                writeEvent("reports", project, fields.toArray(new String[0]));
            }
            if (failure != null) {
                System.out.println("[ERROR] Tests of " + project.getArtifactId() + " failed. " + failure.getMessage());
                writeEvent("failed-tests", project, execution.getGoal());
                disableCacheWrites(session);
            }
        }

        /** Maven's build cache extension would save the module as passed, and a later build would restore it without its tests. */
        private static void disableCacheWrites(MavenSession session) {
            session.getUserProperties().setProperty("maven.build.cache.skipSave", "true");
        }

        private static File findReportDirectory(MavenSession session, MojoExecution execution)
                throws ExpressionEvaluationException {
            Xpp3Dom parameter = execution.getConfiguration().getChild("reportsDirectory");
            if (parameter == null) {
                return null;
            }
            PluginParameterExpressionEvaluator evaluator = new PluginParameterExpressionEvaluator(session, execution);
            Object value = evaluator.evaluate(parameter.getValue());
            value = value != null ? value : evaluator.evaluate(parameter.getAttribute("default-value"));
            return value == null ? null : evaluator.alignToBaseDirectory(new File(value.toString()));
        }

        /** Returns the modification time of each report. */
        private static Map<File, Object> listReports(File directory) throws IOException {
            Map<File, Object> times = new HashMap<>();
            File[] files = directory == null ? null : directory.listFiles((parent, name) -> name.matches("TEST-.*\\.xml"));
            for (File file : files == null ? new File[0] : files) {
                times.put(file, Files.getLastModifiedTime(file.toPath()));
            }
            return times;
        }

        /** The list is lazy, and also has this component. */
        private BuildPluginManager getDelegate() {
            return managers.stream().filter(manager -> manager != this).findFirst().get();
        }

        @Override
        public PluginDescriptor loadPlugin(Plugin plugin, List<RemoteRepository> repositories, RepositorySystemSession session)
                throws PluginNotFoundException, PluginResolutionException, PluginDescriptorParsingException,
                        InvalidPluginDescriptorException {
            return getDelegate().loadPlugin(plugin, repositories, session);
        }

        @Override
        public MojoDescriptor getMojoDescriptor(
                Plugin plugin, String goal, List<RemoteRepository> repositories, RepositorySystemSession session)
                throws PluginNotFoundException, PluginResolutionException, PluginDescriptorParsingException,
                        MojoNotFoundException, InvalidPluginDescriptorException {
            return getDelegate().getMojoDescriptor(plugin, goal, repositories, session);
        }

        @Override
        public ClassRealm getPluginRealm(MavenSession session, PluginDescriptor descriptor)
                throws PluginResolutionException, PluginManagerException {
            return getDelegate().getPluginRealm(session, descriptor);
        }
    }
}
