package io.mergeq.cli;

import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Renames {@code FILE} to {@code FILE.1}, that to {@code FILE.2}, and so on. Logback's own policies parse the path as a
 * pattern, and fail on a directory name with a percent sign or parentheses.
 */
final class NumberedRollingPolicy extends RollingPolicyBase {
    private final Path file;
    private final int rotatedFileCount;

    NumberedRollingPolicy(Path file, int rotatedFileCount) {
        this.file = file;
        this.rotatedFileCount = rotatedFileCount;
    }

    @Override
    public void rollover() {
        for (int number = rotatedFileCount; number > 0; number--) {
            Path source = number == 1 ? file : Path.of(file + "." + (number - 1));
            try {
                if (Files.exists(source)) {
                    Files.move(source, Path.of(file + "." + number), StandardCopyOption.REPLACE_EXISTING);
                }
            } catch (IOException e) {
                throw new RolloverFailure("cannot rotate " + source, e);
            }
        }
    }

    @Override
    public String getActiveFileName() {
        return file.toString();
    }
}
