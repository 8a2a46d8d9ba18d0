//! What an operator and a monitoring system see: docs/monitoring.md.
//!
//! The gateway asks with the machine's own authority, so each route first checks that its caller could have
//! asked the same over the native protocol.

mod console;
mod health;
mod metrics;
mod problem;
mod targets;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::middleware::{Next, from_fn, map_response};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use rightlink_access::Identity;
use rightlink_client::{Error, FailureKind};
use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus};
use rightlink_protocol::codec;
use rightlink_protocol::roster::Roster;
use rightlink_wire::Op;
use tokio::sync::Mutex;

use self::problem::Problem;
use crate::gateway::Store;

/// The machine answers from memory, so it takes this long only if its thread is stuck or it is still starting.
const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) fn routes(store: &Store) -> Router {
    Router::new()
        .route("/metrics", get(metrics::serve))
        .route("/targets", get(targets::serve))
        .merge(console::routes(store))
        .route_layer(from_fn(require_sight))
        .route("/livez", get(health::live))
        .route("/readyz", get(health::ready))
        .route_layer(map_response(restrict_browsers))
        .with_state(store.clone())
}

async fn require_sight(
    Extension(caller): Extension<Arc<Identity>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    caller.admit(&mut Op::Admin(codec::encode(&AdminRequest::Status).into()))?;
    Ok(next.run(request).await)
}

/// Keys and addresses are other people's text. If one were ever taken for markup, it still could not run.
async fn restrict_browsers(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// What this machine says of itself. It asks no other.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    status: Arc<MachineStatus>,
    roster: Arc<Roster>,
}

type Answer = Result<Option<Member>, Problem>;

/// The machine's last answer about itself, and when it was asked.
pub(crate) type Inquiry = Arc<Mutex<Option<(Instant, Answer)>>>;

impl Member {
    /// `None` while the machine waits to join a cluster.
    ///
    /// Any caller can make us ask, and each asking takes connections. So there is one at a time, and all who
    /// were waiting when it began share its answer.
    pub async fn ask(store: &Store) -> Answer {
        let arrived = Instant::now();
        match &mut *store.inquiry.lock().await {
            Some((asked, answer)) if *asked >= arrived => answer.clone(),
            last => last.insert((Instant::now(), Member::ask_afresh(store).await)).1.clone(),
        }
    }

    async fn ask_afresh(store: &Store) -> Answer {
        let client = store.client.with_timeout(PATIENCE);
        let ask = |request| client.admin(&store.address, request);
        match tokio::join!(ask(AdminRequest::Status), ask(AdminRequest::Roster)) {
            (Ok(AdminReply::Status(status)), Ok(AdminReply::Roster(roster))) => {
                Ok(Some(Member { status: status.into(), roster: roster.into() }))
            }
            (Err(Error::Refused { kind: Some(FailureKind::Busy), .. }), _) | (Ok(_), Ok(_)) => Ok(None),
            (Err(error), _) | (_, Err(error)) => Err(Problem::unavailable(error.reason())),
        }
    }

    async fn require(store: &Store) -> Result<Member, Problem> {
        let waiting = || Problem::unavailable("waiting to join a cluster, or for `rightlink init`");
        Member::ask(store).await?.ok_or_else(waiting)
    }
}
