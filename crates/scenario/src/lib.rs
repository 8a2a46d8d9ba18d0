//! Short stories of failure, played on the simulator.
//!
//! A script is a text file in `scripts/`: commands, a line of dashes, and then what clients and the operator
//! saw. `scripts/README.md` lists the commands. Each one asserts its own outcome, so rewriting the record
//! cannot make a wrong answer pass. Every script ends with the same judgement as a seed: the cluster is
//! healed, it must converge, every key is read back, and the history is checked.

mod cast;
mod faults;
mod keys;
mod line;
mod load;
mod measure;
mod recovery;
mod requests;
mod script;
mod snapshots;
mod stage;
mod tables;

use rightlink_sim::Violation;
pub use script::{Performance, Script};

/// Why a script did not reach its end.
#[derive(Debug)]
pub enum Flop {
    /// The script itself is wrong.
    Malformed(String),
    /// The cluster did not do as the script says it must.
    Unmet(String),
    /// An `expect` or an `await` did not come true, so the rest of the story would prove nothing.
    Unreached(u64),
    Violated(Violation),
}

type Result<T> = std::result::Result<T, Flop>;

impl From<Violation> for Flop {
    fn from(violation: Violation) -> Flop {
        Flop::Violated(violation)
    }
}

impl std::fmt::Display for Flop {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Flop::Malformed(problem) => write!(f, "the script is malformed: {problem}"),
            Flop::Unmet(problem) => f.write_str(problem),
            Flop::Unreached(value) => write!(f, "it is {value}"),
            Flop::Violated(violation) => violation.fmt(f),
        }
    }
}

fn malformed(problem: impl ToString) -> Flop {
    Flop::Malformed(problem.to_string())
}
