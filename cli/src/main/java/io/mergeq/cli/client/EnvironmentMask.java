package io.mergeq.cli.client;

import io.mergeq.sandbox.SecretMask;
import io.mergeq.testreports.InvalidReportException;
import io.mergeq.testreports.ReportDirectory;
import io.mergeq.testreports.ReportLimits;
import io.mergeq.testreports.TargetReport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Hides the variables of a CI's job in its test reports. The CI does not say which of them are secret, so a message loses the value of
 * each. A test's name must stay stable, so it keeps a short value such as {@code master}, unless the variable's name suggests a secret.
 */
final class EnvironmentMask {
    private static final Pattern SECRET_NAME = Pattern.compile("(?i)TOKEN|SECRET|PASS|PSW|KEY|CREDENTIAL|AUTH(?!OR)");
    private static final int MAX_SHORT_VALUE_LENGTH = 15;

    private final SecretMask nameMask;
    private final SecretMask messageMask;

    EnvironmentMask(Map<String, String> environment) {
        nameMask = new SecretMask(
                environment.entrySet().stream()
                        .filter(entry -> SECRET_NAME.matcher(entry.getKey()).find()
                                || entry.getValue().length() > MAX_SHORT_VALUE_LENGTH)
                        .map(Map.Entry::getKey)
                        .toList(),
                environment);
        messageMask = new SecretMask(List.copyOf(environment.keySet()), environment);
    }

    List<TargetReport> readMaskedReports(Path directory) throws InvalidReportException {
        return ReportDirectory.readTargets(directory, ReportLimits.DEFAULT, nameMask::maskText).stream()
                .map(report -> report.mapMessages(messageMask::maskText))
                .toList();
    }
}
