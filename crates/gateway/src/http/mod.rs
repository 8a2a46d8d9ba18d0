//! What an operator and a monitoring system see: docs/reference/metrics.md.
//!
//! The gateway asks with the machine's own authority, so each route first checks that its caller could have
//! asked the same over the native protocol.

mod console;
mod health;
mod metrics;
mod problem;
mod proxy;
mod targets;

use std::sync::Arc;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use rightlink_access::Identity;
use rightlink_protocol::admin::AdminRequest;
use rightlink_wire::Op;

use self::console::Lookout;
use self::problem::Problem;
use crate::gateway::Store;
use crate::member::Member;
use crate::visitor::Visitor;

pub(crate) fn routes(store: &Store) -> Router {
    if let Some(monitor) = &store.proxy {
        return proxy::routes(monitor, store.client.credentials());
    }
    let lookout = Lookout::start(store);
    Router::new()
        .route("/metrics", get(metrics::serve).layer(Extension(lookout.clone())))
        .route("/targets", get(targets::serve))
        .merge(console::routes(lookout))
        .route_layer(from_fn(require_sight))
        .route("/livez", get(health::live))
        .route("/readyz", get(health::ready))
        .with_state(store.clone())
}

async fn require_sight(
    Extension(caller): Extension<Arc<Identity>>,
    Extension(visitor): Extension<Arc<Visitor>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    visitor.record(caller.admit(&mut Op::from(&AdminRequest::Status)))?;
    Ok(next.run(request).await)
}

async fn require_member(store: &Store) -> Result<Member, Problem> {
    let waiting = || Problem::unavailable("waiting to join a cluster, or for `rightlink init`");
    Member::ask(store).await?.ok_or_else(waiting)
}
