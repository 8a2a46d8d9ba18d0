//! Atomic writes that move amounts among the accounts of a partition, whose sum is therefore always zero.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_tree::Fences;
use rightlink_wire::{
    Atomic, Condition, Op, Outcome, Revision, Scan, Step, TableId, TableKind, Write, partition_keys,
};

/// The table that has the accounts.
pub const BANK: TableId = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);

const PARTITIONS: u8 = 4;
const ACCOUNTS: u8 = 12;

/// Draws transfers, and the reads that would see half of one. Each transfer names the revisions that were last seen of its
/// accounts, so many race for the same ones.
#[derive(Default)]
pub struct Teller {
    /// The balances and revisions of the accounts that are thought to exist. One that has no record has a balance of zero.
    seen: BTreeMap<Bytes, (i64, Revision)>,
    /// The accounts whose conditions have failed.
    outdated: Vec<Bytes>,
}

impl Teller {
    /// Returns an operation on one of the partitions of this `generation`. No other call may have the same `tag`.
    pub fn draw(&mut self, generation: u64, tag: &str, rng: &mut Rng) -> Op {
        if let Some(key) = self.outdated.pop() {
            return Op::Lookup { key };
        }
        let number = rng.u8(..PARTITIONS);
        let key = |name: String| key_in(generation, number, &name);
        // The last byte keeps a fence from being an account's key, since probes write to fences.
        let mut accounts = Vec::from_iter((0..ACCOUNTS).map(|account| key(format!("{account:02}."))));
        rng.shuffle(&mut accounts);
        let put = |key: &Bytes, balance: i64| Step::put(key.clone(), format!("{balance}$ {tag}"));
        let steps = match rng.u8(..20) {
            0..3 => return Op::Lookup { key: accounts.swap_remove(0) },
            3..6 => return Op::Scan(Scan::of(&partition_keys(&accounts[0]).expect("the table is atomic"))),
            // Records among the accounts put those into different leaves. The partitions grow at different rates.
            6..9 => {
                let memos = (0..=number).map(|memo| key(format!("{:02}:{memo}{tag}", rng.u8(..ACCOUNTS))));
                memos.map(|key| put(&key, 0)).collect()
            }
            9 => Vec::from_iter(
                accounts.iter().zip([7, -7].repeat(accounts.len())).map(|(key, to)| put(key, to)),
            ),
            _ => {
                let (checked, changed) = accounts[..rng.usize(3..6)].split_at(rng.usize(..2));
                let mut steps =
                    Vec::from_iter(checked.iter().map(|key| Step::check(key.clone(), self.unchanged(key))));
                let mut rest: i64 =
                    changed.iter().filter_map(|key| self.seen.get(key)).map(|seen| seen.0).sum();
                for (position, key) in changed.iter().enumerate().rev() {
                    let balance = if position == 0 { rest } else { rng.i64(-2..3) };
                    rest -= balance;
                    let step = if balance == 0 { Step::delete(key.clone()) } else { put(key, balance) };
                    steps.push(step.only_if(self.unchanged(key)));
                }
                steps
            }
        };
        write_of(steps)
    }

    /// Returns a write for each partition that only a group which has all of it can make. They change no sum.
    pub fn spanning_writes(generation: u64) -> impl Iterator<Item = Op> {
        (0..PARTITIONS).map(move |number| {
            write_of(["", "~"].map(|name| Step::delete(key_in(generation, number, name))).into())
        })
    }

    /// Returns the keys of all the partitions of this generation.
    pub fn keys_of(generation: u64) -> Fences {
        Fences::new(&key_in(generation, 0, ""), Some(&key_in(generation, PARTITIONS, "")))
    }

    /// Returns the key of some account.
    pub fn any_key(generation: u64, rng: &mut Rng) -> Bytes {
        key_in(generation, rng.u8(..PARTITIONS), &format!("{:02}.", rng.u8(..ACCOUNTS)))
    }

    fn unchanged(&self, key: &Bytes) -> Condition {
        self.seen.get(key).map_or(Condition::Absent, |&(_, revision)| Condition::Revision(revision))
    }

    /// Learns from an answer.
    pub fn note(&mut self, op: &Op, outcome: &Outcome) {
        match (op, outcome) {
            (Op::Lookup { key }, Outcome::Found { value, revision }) => {
                self.learn(key, Some(value), *revision)
            }
            (Op::Lookup { key }, _) => self.learn(key, None, Revision::NONE),
            (Op::Write { write: Write::Atomic(atomic), .. }, Outcome::Revised(revision)) => {
                let changes = atomic.steps().filter_map(Step::change);
                changes.for_each(|change| self.learn(change.key, change.value, *revision));
            }
            (Op::Write { write: Write::Atomic(atomic), .. }, Outcome::Unmet(step)) => {
                self.outdated.extend(atomic.keys().nth((*step).into()).map(Bytes::copy_from_slice))
            }
            _ => {}
        }
    }

    fn learn(&mut self, key: &[u8], value: Option<&[u8]>, revision: Revision) {
        match value.filter(|_| key.ends_with(b".")) {
            Some(value) => self.seen.insert(Bytes::copy_from_slice(key), (balance_of(value), revision)),
            None => self.seen.remove(key),
        };
    }
}

fn key_in(generation: u64, partition: u8, name: &str) -> Bytes {
    BANK.key(format!("{generation}-{partition}/{name}").as_bytes()).into()
}

fn write_of(steps: Vec<Step>) -> Op {
    Op::Write { id: None, write: Write::Atomic(Box::new(Atomic::new(steps).expect("they are few"))) }
}

fn balance_of(value: &[u8]) -> i64 {
    let amount = str::from_utf8(value).ok().and_then(|value| value.split_once('$')?.0.parse().ok());
    amount.unwrap_or(0)
}

/// Returns the partitions within `covered` whose sum is not zero. The `rows` must be all that those keys had at one moment.
pub fn unbalanced<'a>(covered: &Fences, rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<Fences> {
    let mut sums = BTreeMap::<_, i64>::new();
    for (key, value) in rows.filter(|(key, _)| TableId::of(key) == Some(BANK)) {
        let Fences { low, high } = partition_keys(key).expect("the table is atomic");
        *sums.entry((low, high)).or_default() += balance_of(value);
    }
    let uneven = sums.into_iter().filter(|(_, sum)| *sum != 0).map(|((low, high), _)| Fences { low, high });
    uneven.filter(|partition| covered.encloses(partition)).collect()
}
