package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecretMaskTest {
    private final SecretMask mask = new SecretMask(
            List.of("SHORT=8", "TOKEN", "LONGER", "KEY", "UNSET"),
            Map.of(
                    "SHORT", "8",
                    "TOKEN", "pä$$.pä",
                    "LONGER", "pä$$.pä-and-more",
                    "KEY", "first line\r\nsecond line\n",
                    "PATH", "/usr/bin"));

    @Test
    void masksValuesHoweverTheOutputIsSplit() throws IOException {
        byte[] output = "8 /usr/bin pä$$.päpä$$.pä-and-more 目\nfirst line\nsecond line pä$ pä$$.pä".getBytes(UTF_8);

        for (int chunkBytes = 1; chunkBytes <= output.length; chunkBytes++) {
            assertThat(copyInChunks(output, chunkBytes)).isEqualTo("8 /usr/bin $TOKEN$LONGER 目\n$KEY\n$KEY pä$ $TOKEN");
        }
    }

    private String copyInChunks(byte[] bytes, int chunkBytes) throws IOException {
        ByteArrayOutputStream masked = new ByteArrayOutputStream();
        mask.copyMasked(
                new ByteArrayInputStream(bytes) {
                    @Override
                    public synchronized int read(byte[] buffer, int offset, int length) {
                        return super.read(buffer, offset, Math.min(length, chunkBytes));
                    }
                },
                masked);
        return masked.toString(UTF_8);
    }
}
