//! Keeping gRPC and HTTP callers to one cluster.
//!
//! These protocols have no greeting, and their libraries reconnect without telling the caller. So each response
//! names the machine's cluster in a header, and a request that names another in the same header is refused. A machine
//! can also be told to refuse the store's calls that name none.

use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use rightlink_client::{Binding, ClusterId};

use crate::refusal::Refusal;

const CLUSTER_ID: HeaderName = HeaderName::from_static("rightlink-cluster-id");

/// Refuses a request that is meant for another cluster, and names ours in the response to any other.
pub async fn enforce(State(ours): State<Binding>, request: Request, next: Next) -> Response {
    let mut named = request.headers().get_all(CLUSTER_ID).iter();
    if let Err(refusal) = named.try_for_each(|theirs| check(theirs, ours.cluster())) {
        return refusal.answer(&request);
    }
    let mut response = next.run(request).await;
    // A gRPC call that fails at once has trailers only, and those speak only of the failure.
    if let Some(cluster) = ours.cluster().filter(|_| !response.headers().contains_key("grpc-status")) {
        let value = HeaderValue::try_from(cluster.to_string()).expect("it is hexadecimal");
        response.headers_mut().insert(CLUSTER_ID, value);
    }
    response
}

/// Refuses a call that names no cluster, since its caller may have meant another.
pub async fn require_name(request: Request, next: Next) -> Response {
    if request.headers().contains_key(CLUSTER_ID) {
        return next.run(request).await;
    }
    let reason =
        format!("this machine serves only calls that name their cluster, in the metadata `{CLUSTER_ID}`");
    Refusal::WrongCluster(reason).answer(&request)
}

fn check(theirs: &HeaderValue, ours: Option<ClusterId>) -> Result<(), Refusal> {
    let theirs: ClusterId = (theirs.to_str().unwrap_or_default().parse())
        .map_err(|error| Refusal::Malformed(format!("{CLUSTER_ID} is malformed: {error}")))?;
    match ours {
        Some(ours) if ours == theirs => Ok(()),
        Some(ours) => Err(Refusal::WrongCluster(format!("this machine is in cluster {ours}, not {theirs}"))),
        // The request could still be under way when the machine enters some other cluster.
        None => Err(Refusal::WrongCluster(format!("this machine is in no cluster yet, so not in {theirs}"))),
    }
}
