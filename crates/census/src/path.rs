//! The path of one search, as `locate --json` prints it and the console draws it.

use rightlink_client::{Location, ScanKey};
use rightlink_tree::Fact;
use serde_json::{Value, json};

pub fn to_json(Location { path, route }: &Location) -> Value {
    let step = |fact: &Fact| {
        json!({
            "level": fact.level,
            "low": (!fact.fences.low.is_empty()).then(|| ScanKey::show(&fact.fences.low)),
            "high": fact.fences.high.key().map(|high| ScanKey::show(high)),
            "version": fact.version,
            "group": fact.group,
        })
    };
    let path: Vec<_> = path.iter().map(step).collect();
    json!({ "group": route.group, "leader": route.leader, "replicas": route.replicas, "path": path })
}
