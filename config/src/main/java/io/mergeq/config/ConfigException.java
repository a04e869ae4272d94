package io.mergeq.config;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A configuration, credential or certificate file is unreadable or invalid. The message names the file. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }

    static ConfigException forUnreadableFile(Path file, IOException cause) {
        String reason = cause instanceof NoSuchFileException ? "no such file" : "cannot be read: " + cause;
        return new ConfigException(file + ": " + reason, cause);
    }
}
