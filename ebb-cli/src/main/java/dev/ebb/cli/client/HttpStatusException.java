package dev.ebb.cli.client;

import java.io.IOException;

/** An error response of the cluster's HTTP API. */
public final class HttpStatusException extends IOException {
  private final int statusCode;
  private boolean followsRetry;

  HttpStatusException(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  public int getStatusCode() {
    return statusCode;
  }

  /** Returns whether it answers a repeated request, whose earlier attempts may have had effects. */
  public boolean followsRetry() {
    return followsRetry;
  }

  void setFollowsRetry(boolean followsRetry) {
    this.followsRetry = followsRetry;
  }
}
