//! Which setting cures an error from a bucket.
//!
//! The library passes the service's answer on only as text, so this goes by the codes that S3 documents.

use std::error::Error;
use std::io;

const BUCKET: &str = "there is no such bucket: make it, or correct its name in `store` or s3://BUCKET";
const REGION: &str = "the bucket is in another region: set AWS_REGION to that";
const NO_CREDENTIALS: &str = "it has no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
const CREDENTIALS: &str = "the service refuses these credentials: check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any \
                           AWS_SESSION_TOKEN, and that they may list, read, write and delete there";
const CONDITIONS: &str = "the service may lack conditional writes: set AWS_CONDITIONAL_PUT=disabled, and then see to it \
                          yourself that two archives never start on this store at once";
const ENDPOINT: &str = "no S3 service answers there: check AWS_ENDPOINT, with its http:// or https://, and AWS_REGION";
pub(crate) const PLAIN_HTTP: &str = "the endpoint is not encrypted: use https, or set AWS_ALLOW_HTTP=true";

/// The first whose signs are in an error's text.
const CURES: [(&[&str], &str); 6] = [
    (&["NoSuchBucket"], BUCKET),
    (
        &[
            "AuthorizationHeaderMalformed",
            "PermanentRedirect",
            "IllegalLocationConstraint",
            "redirect without LOCATION",
        ],
        REGION,
    ),
    // With none, the library asks the machine's own cloud for some.
    (&["/latest/api/token", "/latest/meta-data", "Missing AccessKeyId", "Missing SecretAccessKey"], NO_CREDENTIALS),
    (&["401 Unauthorized", "403 Forbidden", "ExpiredToken", "InvalidToken", "InvalidAccessKeyId"], CREDENTIALS),
    (&["URL scheme is not allowed"], PLAIN_HTTP),
    (&["error sending request", "invalid list response", "builder error", "405 Method Not Allowed"], ENDPOINT),
];

/// Only an object can be merely absent, so an error that has a cure is never `NotFound`.
pub(crate) fn advise(error: object_store::Error) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
    match cure(&String::from_iter(causes.map(ToString::to_string))) {
        Some(cure) => io::Error::other(format!("{cure}. {error}")),
        None => error.into(),
    }
}

/// The same for the failure of a conditional write.
pub(crate) fn advise_on_condition(error: io::Error) -> io::Error {
    let is_unsupported = ["NotImplemented", "501 Not Implemented", "400 Bad Request", "ETag required"];
    let text = error.to_string();
    if cure(&text).is_none() && is_unsupported.iter().any(|sign| text.contains(sign)) {
        return io::Error::other(format!("{CONDITIONS}. {text}"));
    }
    error
}

fn cure(text: &str) -> Option<&'static str> {
    CURES.iter().find(|(signs, _)| signs.iter().any(|sign| text.contains(sign))).map(|&(_, cure)| cure)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_search_for_credentials_is_not_blamed_on_the_endpoint() {
        let text = "Generic S3 error: Error performing PUT http://host/latest/api/token in 2s - HTTP error: error sending request";
        assert_eq!(cure(text), Some(NO_CREDENTIALS));
    }
}
