//! The comparison with Porcupine again, on what real clients saw under real faults, and on falsified copies.

use bytes::Bytes;
use fastrand::Rng;
use rightlink_history::{Ending, History, Timing};
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Op, Outcome, Page, Scan, Write};
use serde_json::Value;

const COPIES: u64 = 60;

#[test]
#[ignore = "needs Go and a recorded history: run tools/porcupine/cross-check"]
fn porcupine_agrees_on_a_recorded_history() {
    let text = std::fs::read_to_string(std::env::var("RIGHTLINK_HISTORY").unwrap()).unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let copies = (0..COPIES).map(|seed| {
        let mut copy = lines.clone();
        falsify(&mut copy, &mut Rng::with_seed(seed));
        replay(&copy)
    });
    crate::porcupine::compare([replay(&lines)].into_iter().chain(copies));
}

/// Changes one operation. Some such lies cannot be told from the truth, and the checkers must agree on which.
fn falsify(lines: &mut [Value], rng: &mut Rng) {
    loop {
        let (index, lie) = (rng.usize(..lines.len()), rng.u8(..4));
        let line = &mut lines[index];
        match (line["op"].as_str().unwrap(), lie) {
            ("put" | "delete" | "clear", 0) => line["status"] = "refused".into(),
            ("get", 1) => line["value"] = Value::Null,
            ("scan", 2) if line["rows"][0].is_array() => drop(line["rows"].as_array_mut().unwrap().remove(0)),
            (_, 3) => {
                let delay = rng.u64(..200_000);
                for time in ["invoked", "completed"] {
                    line[time] = (line[time].as_u64().unwrap() + delay).into();
                }
            }
            _ => continue,
        }
        return;
    }
}

/// Keys and values stay in hexadecimal, which changes neither their order nor which are equal.
fn replay(lines: &[Value]) -> History {
    let mut history = History::new();
    for line in lines {
        let number = |name: &str| line[name].as_u64().unwrap();
        let timing = Timing { client: 0, invoked: number("invoked"), completed: number("completed") };
        let (op, outcome) = exchange(line);
        let ending = match line["status"].as_str().unwrap() {
            "ok" => Ending::Ok(&outcome),
            "refused" => Ending::Refused,
            _ => Ending::Unknown,
        };
        history.record(timing, &op, ending);
    }
    history
}

fn exchange(line: &Value) -> (Op, Outcome) {
    let bytes = |value: &Value| value.as_str().map(|text| Bytes::copy_from_slice(text.as_bytes()));
    let [key, from] = ["key", "from"].map(|name| bytes(&line[name]).unwrap_or_default());
    let [value, to, cursor] = ["value", "to", "cursor"].map(|name| bytes(&line[name]));
    let write = |write| Op::Write { id: None, write };
    match line["op"].as_str().unwrap() {
        "put" => (write(Write::Put { key, value: value.unwrap() }), Outcome::Written),
        "delete" => (write(Write::Delete { key }), Outcome::Written),
        "clear" => (write(Write::Clear { from, to }), Outcome::Cleared { cursor }),
        "get" => (Op::Get { key }, Outcome::Value(value)),
        _ => {
            let mut rows = RowsBuilder::default();
            for row in line["rows"].as_array().unwrap() {
                rows.push(&bytes(&row[0]).unwrap(), &bytes(&row[1]).unwrap());
            }
            let scan = Scan { from, to, reverse: line["reverse"] == true, max_rows: 0, max_bytes: 0 };
            (Op::Scan(scan), Outcome::Page(Page { rows: rows.finish(), cursor }))
        }
    }
}
