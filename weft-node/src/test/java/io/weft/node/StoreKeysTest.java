package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.internal.ProfileCredentialsUtils;
import software.amazon.awssdk.profiles.ProfileFile;

/** The library loads some ways of finding keys by name, and passes over one whose jar is missing. No keys are asked for here. */
class StoreKeysTest {
    private static final ProfileFile PROFILES = ProfileFile.builder()
            .type(ProfileFile.Type.CONFIGURATION)
            .content("""
                    [profile fixed]
                    aws_access_key_id = weft
                    aws_secret_access_key = weft-secret
                    [profile role]
                    region = us-east-1
                    endpoint_url = http://127.0.0.1:1
                    role_arn = arn:aws:iam::000000000000:role/weft
                    source_profile = fixed
                    """)
            .build();

    @Test
    void theLibraryHasWhatARoleNeeds() {
        assertThat(new ProfileCredentialsUtils(
                                PROFILES, PROFILES.profile("role").orElseThrow(), PROFILES::profile)
                        .credentialsProvider())
                .isPresent();
    }
}
