package dev.ebb.peers.streams;

import java.util.Map;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;

/** Trades disk space and memory for CPU time. Kafka Streams already adds a Bloom filter. */
public final class RocksDbTuning implements RocksDBConfigSetter {
  private static final long WRITE_BUFFER_BYTES = 64 << 20;

  @Override
  public void setConfig(String storeName, Options options, Map<String, Object> configs) {
    options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(WRITE_BUFFER_BYTES);
  }

  @Override
  public void close(String storeName, Options options) {}
}
