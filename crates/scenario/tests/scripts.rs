//! One test for each file in `scripts/`.
//!
//! `REWRITE=1` writes the records anew. `TRACE=1` prints the story of a failure, and `TRACE=all` its every
//! message. `SEEDS=50` plays each script with more timings.
//!
//! A script that shows an open bug must fail, at the command that it names. See "Known issues" in docs/testing.md.

use std::env;

use libtest_mimic::{Arguments, Failed, Trial};
use rightlink_scenario::{Flop, Script};
use rightlink_sim::world::Detail;

const SEEDS: u64 = 3;
const IF_FIXED: &str =
    "If the bug is fixed, make this an ordinary script, and remove its row from docs/limits.md.";

fn main() {
    let scripts = Script::all().expect("the scripts can be read").into_iter();
    let trials = scripts.map(|script| Trial::test(script.name.clone(), move || play(script)));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn play(mut script: Script) -> Result<(), Failed> {
    let detail = match env::var("TRACE").as_deref() {
        Ok("all") => Detail::Everything,
        Ok(_) => Detail::Story,
        Err(_) => Detail::Nothing,
    };
    for seed in 0..env::var("SEEDS").map_or(Ok(SEEDS), |seeds| seeds.parse())? {
        let (performance, name) = (script.play(seed, detail), &script.name);
        let replay = format!(
            "replay: TRACE=1 SEEDS={} cargo test -p rightlink-scenario --test scripts {name}",
            seed + 1
        );
        let failure =
            |(place, flop)| format!("{}{place}\n  with seed {seed}: {flop}\n  {replay}", performance.trace);
        if let Some(expected) = script.expected_failure() {
            match performance.result {
                // A script that stopped elsewhere, or missed its moment, has not shown its bug.
                Err((place, flop @ (Flop::Unmet(_) | Flop::Violated(_)))) if place == expected => {
                    println!("as expected, {place}: {flop}");
                    continue;
                }
                Err(other) => return Err(failure(other).into()),
                Ok(_) => return Err(format!("with seed {seed}, {expected} did not fail. {IF_FIXED}").into()),
            }
        }
        let record = performance.result.map_err(failure)?;
        if seed == 0 && env::var_os("REWRITE").is_some() {
            script.rewrite(&record)?;
            script.record = record;
        } else if record != script.record {
            return Err(format!(
                "with seed {seed} the record is now:\n{record}If that is right, run with REWRITE=1."
            )
            .into());
        }
    }
    Ok(())
}
