package dev.ebb.state.objects;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/** The IAM role of a pod's service account. It never falls back to the role of the machine. */
public final class PodRole {
  private PodRole() {}

  /**
   * Returns credentials that renew themselves, from the source that EKS names in the environment.
   *
   * @param stsEndpoint null for that of {@code region}
   */
  public static AwsCredentialsProvider createCredentials(String region, @Nullable URI stsEndpoint) {
    if (isSet(SdkSystemSetting.AWS_ROLE_ARN)
        && isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE)) {
      StsClient client =
          StsClient.builder()
              .region(Region.of(region))
              .endpointOverride(stsEndpoint)
              .credentialsProvider(AnonymousCredentialsProvider.create())
              .httpClient(new S3HttpClient())
              .build();
      return StsWebIdentityTokenFileCredentialsProvider.builder().stsClient(client).build();
    }
    if (isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)) {
      return ContainerCredentialsProvider.create();
    }
    throw new IllegalArgumentException(
        "the pod has no role: its environment has neither AWS_ROLE_ARN with"
            + " AWS_WEB_IDENTITY_TOKEN_FILE, nor AWS_CONTAINER_CREDENTIALS_FULL_URI");
  }

  private static boolean isSet(SdkSystemSetting setting) {
    return setting.getStringValue().isPresent();
  }
}
