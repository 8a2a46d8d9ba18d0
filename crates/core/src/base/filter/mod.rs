//! Filters, which choose records by their parcel and by the top-level fields of a JSON value.
//!
//! ```text
//! parcel ^= 1Z and .belt >= 4 and ."hand scanner" = true and .state != "loaded"
//! ```
//!
//! The text is read into a list of comparisons and nothing else, and the work for a record is linear in its size.

mod json;
mod parse;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use rightlink_wire::{Filtered, Op, Scan};

const MAX_TESTS: usize = 16;
/// Reading a value as JSON takes about so many times as long as searching it.
const PARSING_WORK: usize = 3;

/// The default lets every record through, with its value. Others are read from text, with [`str::parse`].
#[derive(Clone, Debug, Default)]
pub struct Filter {
    tests: Option<Arc<Tests>>,
    wants_only_keys: bool,
}

#[derive(Debug, Default)]
struct Tests {
    text: String,
    of_parcel: Vec<(Operator, String)>,
    /// The name of a field and its sieve are at the same place as its test.
    names: Vec<String>,
    sieves: Vec<json::Sieve>,
    of_fields: Vec<(Operator, Scalar<'static>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operator {
    Equal,
    Unequal,
    Less,
    AtMost,
    Greater,
    AtLeast,
    BeginsWith,
}

#[derive(Debug)]
enum Scalar<'a> {
    Null,
    Bool(bool),
    /// It is kept apart, since a long id would lose digits as a float.
    Whole(i128),
    Float(f64),
    Text(Cow<'a, str>),
}

impl Filter {
    /// Why a test of the parcel is refused in a table of bytes.
    pub const NO_PARCELS: &str = "the filter tests a parcel, and the keys of this table have no parcel";

    /// Has each record come with an empty value, if only keys are wanted.
    pub fn with_only_keys(self, wants_only_keys: bool) -> Filter {
        Filter { wants_only_keys, ..self }
    }

    pub fn wants_only_keys(&self) -> bool {
        self.wants_only_keys
    }

    /// Whether it may leave records out.
    pub fn has_tests(&self) -> bool {
        self.tests.is_some()
    }

    pub fn tests_parcel(&self) -> bool {
        self.tests.as_ref().is_some_and(|tests| !tests.of_parcel.is_empty())
    }

    /// Returns the operation that asks for a page of this scan.
    pub fn apply_to(&self, scan: Scan) -> Op {
        if !self.has_tests() && !self.wants_only_keys {
            return Op::Scan(scan);
        }
        let tests = self.tests.as_ref().map(|tests| tests.text.clone()).unwrap_or_default();
        Op::Filtered(Box::new(Filtered { scan, tests, wants_only_keys: self.wants_only_keys }))
    }

    /// Whether a record passes every test. One that lacks the parcel or the field of a test fails it, whatever its operator.
    pub fn passes(&self, parcel: Option<&[u8]>, value: &[u8]) -> bool {
        self.passes_counting(parcel, value, &mut 0)
    }

    /// Does the same, and adds what that took to `work`, whose unit is searching one byte.
    pub fn passes_counting(&self, parcel: Option<&[u8]>, value: &[u8], work: &mut usize) -> bool {
        let Some(tests) = self.tests.as_deref() else { return true };
        let parcel_passes = |(operator, given): &(Operator, String)| {
            parcel.is_some_and(|parcel| operator.holds_of_bytes(parcel, given.as_bytes()))
        };
        if !(tests.of_parcel.iter().all(parcel_passes) && tests.fields_may_pass(value, work)) {
            return false;
        }
        tests.names.is_empty() || {
            *work += (PARSING_WORK + tests.names.len()) * value.len();
            tests.fields_pass(value)
        }
    }
}

impl Tests {
    fn fields_may_pass(&self, value: &[u8], work: &mut usize) -> bool {
        let mut sieves = self.sieves.iter().enumerate().inspect(|_| *work += value.len());
        sieves.all(|(place, sieve)| sieve.may_pass(value, |field| self.holds(place, field)))
    }

    fn fields_pass(&self, value: &[u8]) -> bool {
        let all_pass = |fields: [Option<&str>; MAX_TESTS]| {
            (0..self.names.len()).all(|place| fields[place].is_some_and(|field| self.holds(place, field)))
        };
        json::fields(value, &self.names).is_some_and(all_pass)
    }

    /// Whether the test at this place holds of a field's JSON.
    fn holds(&self, place: usize, field: &str) -> bool {
        let (operator, given) = &self.of_fields[place];
        operator.holds(json::scalar(field), given)
    }
}

impl Operator {
    /// Nothing is converted: values of two types are unequal, and neither is less. `found` is `None` for an array or an object.
    fn holds(self, found: Option<Scalar>, given: &Scalar) -> bool {
        self.accepts(match (found, given) {
            (Some(Scalar::Text(found)), Scalar::Text(given)) => {
                return self.holds_of_bytes(found.as_bytes(), given.as_bytes());
            }
            (Some(Scalar::Null), Scalar::Null) => Some(Ordering::Equal),
            (Some(Scalar::Bool(found)), Scalar::Bool(given)) => Some(found.cmp(given)),
            (Some(Scalar::Whole(found)), Scalar::Whole(given)) => Some(found.cmp(given)),
            (Some(Scalar::Whole(found)), Scalar::Float(given)) => (found as f64).partial_cmp(given),
            (Some(Scalar::Float(found)), Scalar::Whole(given)) => found.partial_cmp(&(*given as f64)),
            (Some(Scalar::Float(found)), Scalar::Float(given)) => found.partial_cmp(given),
            _ => None,
        })
    }

    fn holds_of_bytes(self, found: &[u8], given: &[u8]) -> bool {
        if self == Operator::BeginsWith {
            found.starts_with(given)
        } else {
            self.accepts(Some(found.cmp(given)))
        }
    }

    fn accepts(self, order: Option<Ordering>) -> bool {
        match self {
            Operator::Equal => order.is_some_and(Ordering::is_eq),
            Operator::Unequal => order.is_none_or(Ordering::is_ne),
            Operator::Less => order.is_some_and(Ordering::is_lt),
            Operator::AtMost => order.is_some_and(Ordering::is_le),
            Operator::Greater => order.is_some_and(Ordering::is_gt),
            Operator::AtLeast => order.is_some_and(Ordering::is_ge),
            Operator::BeginsWith => false,
        }
    }
}
