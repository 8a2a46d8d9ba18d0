//! Keeping gRPC and HTTP callers to one cluster.
//!
//! These protocols have no greeting, and their libraries reconnect without telling the caller. So each response
//! names the machine's cluster in a header, and a request that names another in the same header is refused. The store's
//! calls must name one, except at a [trial](Naming).

use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue};
use axum::response::Response;
use rightlink_client::{Binding, ClusterId};
use rightlink_server::Naming;
use rightlink_wire::words::NAMES_NO_CLUSTER;

use crate::refusal::Refusal;

const CLUSTER_ID: HeaderName = HeaderName::from_static("rightlink-cluster-id");
/// Says that the caller has the id from a machine's answer, and not from its user.
const IS_ADOPTED: HeaderName = HeaderName::from_static("rightlink-cluster-adopted");

/// Refuses a request that is meant for another cluster.
pub fn refuse_another(request: &Request, ours: &Binding) -> Result<(), Refusal> {
    request.headers().get_all(CLUSTER_ID).iter().try_for_each(|theirs| check(theirs, ours.cluster()))
}

/// Names our cluster in a response.
pub fn name_in(mut response: Response, ours: &Binding) -> Response {
    // A gRPC call that fails at once has trailers only, and those speak only of the failure.
    if let Some(cluster) = ours.cluster().filter(|_| !response.headers().contains_key("grpc-status")) {
        let value = HeaderValue::try_from(cluster.to_string()).expect("it is hexadecimal");
        response.headers_mut().insert(CLUSTER_ID, value);
    }
    response
}

/// Refuses a call that names no cluster, since its caller may have meant another.
pub fn require_name(request: &Request, naming: &Naming, always_requires_header: bool) -> Result<(), Refusal> {
    match [CLUSTER_ID, IS_ADOPTED].map(|header| request.headers().contains_key(header)) {
        [true, false] => Ok(()),
        [false, _] if always_requires_header => Err(unnamed()),
        _ if naming.is_trial() => Ok(()),
        _ => Err(unnamed()),
    }
}

fn unnamed() -> Refusal {
    Refusal::NamesNoCluster(format!(
        "{NAMES_NO_CLUSTER}. Send its id in the metadata `{CLUSTER_ID}`, or give your client its address as \
         ID@HOST:PORT,HOST:PORT. The id is the one that `rightlink init` printed for the cluster that you mean"
    ))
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
