//! Our verdicts against those of Porcupine, which searches through the orders where we reason about them.

use std::fs::File;
use std::io::BufWriter;
use std::process::Command;

use rightlink_history::History;

use crate::generate::{Shape, generate};

const HISTORIES: u64 = 20_000;

fn shape(seed: u64, bugs: usize) -> Shape {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let unknown_share = [0.0, 0.03, 0.15][rng.usize(..3)];
    Shape { operations: rng.usize(5..60), keys: rng.u8(1..5), overlap: rng.u64(0..7), unknown_share, bugs }
}

#[test]
fn a_correct_store_always_passes() {
    for seed in 0..HISTORIES {
        if let Err(violation) = generate(seed, &shape(seed, 0)).check() {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
#[ignore = "needs Go: run tools/porcupine/cross-check"]
fn porcupine_agrees_on_generated_histories() {
    compare((0..HISTORIES).map(|seed| generate(seed, &shape(seed, [0, 1, 3, 8][seed as usize % 4]))));
}

/// Demands the same verdict on each history, and a fair share of both verdicts.
pub fn compare(histories: impl Iterator<Item = History>) {
    let dir = tempfile::tempdir().unwrap();
    let mut ours = Vec::new();
    for (index, history) in histories.enumerate() {
        let name = format!("{index:06}.jsonl");
        history.write_json(BufWriter::new(File::create(dir.path().join(&name)).unwrap())).unwrap();
        ours.push(format!("{name} {}", if history.check().is_ok() { "Ok" } else { "Illegal" }));
    }
    let (all, illegal) = (ours.len(), ours.iter().filter(|verdict| verdict.ends_with("Illegal")).count());
    assert!((all / 5..all * 4 / 5).contains(&illegal), "{illegal} of {all} is too one-sided a sample");

    let tool = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/porcupine");
    let output = Command::new("go").args(["run", "."]).arg(dir.path()).current_dir(tool).output().unwrap();
    let theirs = String::from_utf8(output.stdout).unwrap();
    assert_eq!(theirs.lines().count(), all, "{}", String::from_utf8_lossy(&output.stderr));
    for (ours, theirs) in ours.iter().zip(theirs.lines()) {
        assert_eq!(ours, theirs);
    }
    println!("agreed on {all} histories, {illegal} of them illegal");
}
