//! `/livez` and `/readyz`. Each speaks only of this machine, and any caller may ask.

use axum::extract::State;
use rightlink_client::{Error, FailureKind};

use super::{Problem, require_member};
use crate::gateway::Store;
use crate::member::Member;

/// The machine's thread answers. Whatever else is wrong, a restart would not mend it.
pub async fn live(State(store): State<Store>) -> Result<&'static str, Problem> {
    match Member::ask(&store).await {
        // Only that thread refuses so, as it does while the machine stands aside.
        Ok(_) | Err(Error::Refused { kind: Some(FailureKind::Busy), .. }) => Ok("live\n"),
        Err(error) => Err(error.into()),
    }
}

/// The machine does its part in all its groups, so the next one may be restarted.
pub async fn ready(State(store): State<Store>) -> Result<&'static str, Problem> {
    require_member(&store)
        .await?
        .unreadiness()
        .map_or(Ok("ready\n"), |reason| Err(Problem::unavailable(reason)))
}
