package dev.ebb.gateway.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/** Sizes a channel's reads as Netty does, up to a limit that can change between them. */
@SuppressWarnings("deprecation") // Handle, which Netty's own allocators still return.
final class LimitedReadAllocator extends AdaptiveRecvByteBufAllocator {
  private final IntSupplier maxReadBytes;

  /** {@code maxReadBytes} must be positive, since Netty takes an empty read for the input's end. */
  LimitedReadAllocator(IntSupplier maxReadBytes) {
    this.maxReadBytes = maxReadBytes;
  }

  @Override
  public Handle newHandle() {
    return new LimitedHandle((ExtendedHandle) super.newHandle());
  }

  private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
    LimitedHandle(ExtendedHandle delegate) {
      super(delegate);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return allocator.ioBuffer(Math.min(guess(), maxReadBytes.getAsInt()));
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMoreData);
    }
  }
}
