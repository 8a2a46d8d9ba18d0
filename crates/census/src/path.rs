//! The path of one search, as `locate --json` prints it and the console draws it.

use rightlink_client::Location;
use rightlink_tree::Fact;
use serde_json::{Value, json};

/// `show` writes a bound as the key's table has it.
pub fn to_json(Location { path, route }: &Location, show: impl Fn(&[u8]) -> String) -> Value {
    let step = |fact: &Fact| {
        json!({
            "level": fact.level,
            "low": (!fact.fences.low.is_empty()).then(|| show(&fact.fences.low)),
            "high": fact.fences.high.key().map(|high| show(high)),
            "version": fact.version,
            "group": fact.group,
        })
    };
    let path: Vec<_> = path.iter().map(step).collect();
    json!({ "group": route.group, "leader": route.leader, "replicas": route.replicas, "path": path })
}
