package io.mergeq.coordinator.storage;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WriteOptions;

/** Owns the native option objects. The cache and the write buffers bound native memory, whatever the row count. */
final class RocksDbSettings implements AutoCloseable {
    private static final long BLOCK_CACHE_BYTES = 64L << 20;
    private static final long WRITE_BUFFER_BYTES = 32L << 20;
    private static final int WRITE_BUFFER_COUNT = 3;
    private static final long BLOCK_BYTES = 16L << 10;
    private static final long MAX_METADATA_FILE_BYTES = 4L << 20;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final int MAX_OPEN_FILES = 512;

    private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
    private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);

    /** The replicated log is the write-ahead log. */
    final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

    final Options databaseOptions = new Options()
            .setParanoidChecks(true)
            .setAvoidFlushDuringShutdown(true)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMaxWriteBufferNumber(WRITE_BUFFER_COUNT)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setMaxManifestFileSize(MAX_METADATA_FILE_BYTES)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(MAX_METADATA_FILE_BYTES)
            .setKeepLogFileNum(2)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockSize(BLOCK_BYTES)
                    .setBlockCache(blockCache)
                    .setFilterPolicy(bloomFilter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true)
                    .setPinTopLevelIndexAndFilter(true));

    @Override
    public void close() {
        databaseOptions.close();
        writeOptions.close();
        bloomFilter.close();
        blockCache.close();
    }
}
