//! The record of a run, for a person to read.

use std::fmt::{self, Write};

use rightlink_protocol::Time;
use rightlink_protocol::client::Error;
use rightlink_wire::{Op, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Nothing,
    /// Faults, operations and dangerous moments.
    Story,
    /// Every message and every request to a disk as well.
    Everything,
}

pub struct Trace {
    pub detail: Detail,
    text: String,
}

impl Trace {
    pub(super) fn new(detail: Detail) -> Trace {
        Trace { detail, text: String::new() }
    }

    pub(super) fn write(&mut self, now: Time, line: fmt::Arguments<'_>) {
        let micros = now.as_micros();
        writeln!(self.text, "{:3}.{:06} {line}", micros / 1_000_000, micros % 1_000_000).expect("in memory");
    }

    /// The lines since the last call.
    pub fn take(&mut self) -> String {
        std::mem::take(&mut self.text)
    }
}

/// The arguments are evaluated only if the line is wanted.
macro_rules! trace {
    ($world:expr, $detail:ident, $($line:tt)+) => {
        if $world.trace.detail >= $crate::world::Detail::$detail {
            $world.trace.write($world.now, format_args!($($line)+));
        }
    };
}
pub(super) use trace;

/// An operation or its result, on one short line.
pub struct Brief<'a, T>(pub &'a T);

impl fmt::Display for Brief<'_, Op> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Op::Get { key } => write!(f, "get {key:?}"),
            Op::Scan(scan) => write!(f, "{scan:?}"),
            Op::Write { write, .. } => write!(f, "{write:?}"),
            other => write!(f, "{other:?}"),
        }
    }
}

impl fmt::Display for Brief<'_, Result<Outcome, Error>> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Ok(Outcome::Page(page)) => write!(f, "{} rows, cursor {:?}", page.rows.len(), page.cursor),
            Ok(outcome) => write!(f, "{outcome:?}"),
            Err(error) => write!(f, "{error}"),
        }
    }
}
