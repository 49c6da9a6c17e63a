package dev.ebb.gateway.group;

import org.jspecify.annotations.Nullable;

/**
 * Who a request claims to be from.
 *
 * @param memberId empty for a consumer that has not joined
 * @param instanceId its {@code group.instance.id}
 */
public record MemberIdentity(String memberId, @Nullable String instanceId) {}
