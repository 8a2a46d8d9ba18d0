//! `/targets`: the roster, as Prometheus discovers services. A machine that is down stays listed, and so raises
//! an alert. One that is drained goes, and raises none.

use axum::Json;
use axum::extract::State;
use rightlink_protocol::roster::MachineEntry;
use serde_json::{Value, json};

use super::{Problem, require_member};
use crate::gateway::Store;

pub async fn serve(State(store): State<Store>) -> Result<Json<Value>, Problem> {
    let target =
        |entry: &MachineEntry| json!({ "targets": [entry.address], "labels": { "zone": entry.zone } });
    Ok(Json(require_member(&store).await?.roster.nodes().map(|(_, entry)| target(entry)).collect()))
}
