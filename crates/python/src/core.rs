//! The calls of a client. The package checks their arguments, and describes them.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use rightlink_client::order::Written;
use rightlink_client::{
    AtomicAction, AtomicOutcome, AtomicStep, Client, ClusterAddress, ClusterId, Condition, Error, Fences,
    Grouping, Revision, ScanRange, Selection,
};

use crate::call::{Call, Output};
use crate::convert::{Data, Exception, Records, all_data, raise};
use crate::feed::Changes;
use crate::fork::{self, Own};
use crate::items::Source;
use crate::order::Writes;
use crate::running::{Running, Settings, closed};
use crate::snapshots::{self, ConsistentExport, Keys};

/// What both Python clients hold.
#[pyclass(frozen, module = "rightlink._native")]
pub struct Core {
    settings: Arc<Settings>,
    /// It is locked only by a thread that holds the interpreter's lock, and so never during a fork.
    state: Mutex<State>,
    /// If this is a view: the core that it is of, and what makes its client out of that one's.
    origin: Option<(Py<Core>, Narrowing)>,
}

/// What a table's name has been found to mean. It has `None` for the default table.
#[pyclass(frozen, module = "rightlink._native")]
pub struct Table(Option<rightlink_client::Table>);

type Narrowing = Box<dyn Fn(&Client) -> Client + Send + Sync>;

enum State {
    Open(Own<Arc<Running>>),
    Closed(Option<ClusterId>),
}

/// The package's `Selection`, with its depots as text and its times in microseconds.
#[derive(FromPyObject)]
struct Selected(Option<Data>, Option<Data>, Option<String>, Option<u64>, Option<u64>);

impl Selected {
    /// Returns `None` if it has no depots.
    fn into_selection(self) -> PyResult<Option<Selection>> {
        let Selected(start, end, depots, since, until) = self;
        if depots.as_deref() == Some("") {
            return Ok(None);
        }
        let depots = depots.map(|depots| depots.parse().map_err(Into::into)).transpose();
        let depots = depots.map_err(|reason| raise(Error::Invalid { reason }))?;
        let keys = Selection::between(&start.unwrap_or_default().0, end.as_ref().map(|end| &end.0[..]));
        Ok(Some(Selection { depots, since, until, ..keys }))
    }
}

/// The package's `Step`: a key, a value, whether it only checks, and the revision that it requires, with zero for no record.
#[derive(FromPyObject)]
struct Step(Data, Option<Data>, bool, Option<u64>);

impl From<Step> for AtomicStep {
    fn from(Step(key, value, only_checks, required): Step) -> AtomicStep {
        let action = match value {
            Some(value) => AtomicAction::Put(value.0),
            None if only_checks => AtomicAction::Check,
            None => AtomicAction::Delete,
        };
        let condition = |required| {
            if required == 0 { Condition::Absent } else { Condition::Revision(Revision(required)) }
        };
        AtomicStep { key: key.0, action, condition: required.map(condition) }
    }
}

impl Core {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Returns this process's client. A child that used its parent's session would have its writes taken for repeats.
    fn running(&self) -> PyResult<Arc<Running>> {
        if let State::Open(own) = &mut *self.state() {
            if own.is_inherited() {
                *own = start(&self.settings, self.origin.as_ref())?;
            }
            return own.get().cloned();
        }
        Err(raise(closed()))
    }

    /// Returns a view, which shares the connections of `origin` and makes its calls with the client that `narrow` gives.
    fn narrowed(
        origin: Py<Core>,
        narrow: impl Fn(&Client) -> Client + Send + Sync + 'static,
    ) -> PyResult<Core> {
        let (settings, origin) =
            (origin.get().settings.clone(), Some((origin, Box::new(narrow) as Narrowing)));
        let state = Mutex::new(State::Open(start(&settings, origin.as_ref())?));
        Ok(Core { settings, state, origin })
    }

    fn read<T: Output, F>(&self, read: impl FnOnce(Arc<Running>) -> F) -> PyResult<Call>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        self.running().map(|running| Call::read(running.clone(), read(running)))
    }

    fn write<T: Output, F>(
        &self,
        written: Written,
        writes: Writes,
        write: impl FnOnce(Arc<Running>) -> F + Send + 'static,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        self.running().map(|running| Call::write(running, written, writes, write))
    }
}

fn start(settings: &Arc<Settings>, origin: Option<&(Py<Core>, Narrowing)>) -> PyResult<Own<Arc<Running>>> {
    let running = match origin {
        None => {
            let running = Arc::new(Running::start(settings.clone())?);
            fork::register(&running);
            running
        }
        Some((origin, narrow)) => {
            let origin = origin.get().running()?;
            Arc::new(origin.clone().narrowed(narrow(&origin.client)))
        }
    };
    Ok(Own::new(running))
}

impl State {
    fn cluster(&self) -> Option<ClusterId> {
        match self {
            State::Open(own) if own.is_inherited() => None,
            State::Open(own) => own.get().ok()?.client.binding().cluster(),
            State::Closed(cluster) => *cluster,
        }
    }
}

#[pymethods]
impl Core {
    #[new]
    fn new(
        address: Vec<String>,
        cluster_id: Option<&str>,
        timeout_s: f64,
        tls: Option<PathBuf>,
    ) -> PyResult<Core> {
        let id = cluster_id.map(|id| id.trim().parse::<ClusterId>()).transpose();
        let id = id.map_err(|error| PyValueError::new_err(error.to_string()))?;
        let address = ClusterAddress::from_parts(&address).and_then(|address| address.with_id(id));
        let timeout = Duration::try_from_secs_f64(timeout_s)
            .unwrap_or(Duration::MAX)
            .min(rightlink_client::MAX_TIMEOUT);
        let address = address.map_err(PyValueError::new_err)?;
        let settings = Arc::new(Settings { address, timeout, tls, heritage: Mutex::default() });
        let state = Mutex::new(State::Open(start(&settings, None)?));
        Ok(Core { settings, state, origin: None })
    }

    #[getter]
    fn cluster_id(&self) -> Option<String> {
        self.settings.address.id.or(self.state().cluster()).map(|id| id.to_string())
    }

    fn close(&self) {
        let mut state = self.state();
        let closed = State::Closed(state.cluster());
        let before = std::mem::replace(&mut *state, closed);
        drop(state);
        if let State::Open(own) = before
            && let Ok(running) = own.get()
        {
            running.close();
        }
    }

    fn get(&self, key: Data) -> PyResult<Call> {
        self.read(async |on| on.client.get(key.0).await)
    }

    fn lookup(&self, key: Data) -> PyResult<Call> {
        self.read(async |on| Ok(on.client.lookup(key.0).await?.map(|entry| (entry.value, entry.revision.0))))
    }

    fn get_many(&self, keys: &Bound<'_, PyList>) -> PyResult<Call> {
        let keys = all_data(keys)?;
        self.read(async |on| on.bulk.get_many(keys).await)
    }

    fn put(&self, key: Data, value: Data) -> PyResult<Call> {
        self.write(Written::key(&key.0), Writes::One, async |on| {
            Ok(on.client.put_returning_revision(key.0, value.0).await?.map_or(0, |new| new.0))
        })
    }

    /// Without a revision, the key must have no record.
    fn put_if(&self, key: Data, value: Data, revision: Option<u64>) -> PyResult<Call> {
        let condition =
            revision.map_or(Condition::Absent, |revision| Condition::Revision(Revision(revision)));
        self.write(Written::key(&key.0), Writes::One, async move |on| {
            Ok(on.client.put_if(key.0, value.0, condition).await?.map(|new| new.0))
        })
    }

    fn put_many(&self, records: &Bound<'_, PyList>) -> PyResult<Call> {
        let records =
            records.iter().map(|record| record.extract().map(|(Data(key), Data(value))| (key, value)));
        let records = records.collect::<PyResult<Vec<_>>>()?;
        let keys = records.iter().map(|(key, _)| key.clone()).collect();
        self.write(Written::Keys(keys), Writes::of_batch(records.len()), async |on| {
            Ok(exceptions(on.bulk.put_many(records).await))
        })
    }

    fn delete(&self, key: Data) -> PyResult<Call> {
        self.write(Written::key(&key.0), Writes::One, async |on| on.client.delete(key.0).await)
    }

    fn delete_if(&self, key: Data, revision: u64) -> PyResult<Call> {
        self.write(Written::key(&key.0), Writes::One, async move |on| {
            on.client.delete_if(key.0, Condition::Revision(Revision(revision))).await
        })
    }

    /// Returns the new revision, or else zero and a key whose condition failed.
    fn atomic(&self, steps: Vec<Step>) -> PyResult<Call> {
        let steps = Vec::from_iter(steps.into_iter().map(AtomicStep::from));
        let changes = steps.iter().filter(|step| step.action != AtomicAction::Check);
        let keys = changes.map(|step| step.key.clone()).collect();
        self.write(Written::Keys(keys), Writes::One, async |on| {
            Ok(match on.client.atomic(steps).await? {
                AtomicOutcome::Written(revision) => (revision.0, None),
                AtomicOutcome::ConditionFailed { key, .. } => (0, Some(key)),
            })
        })
    }

    fn delete_many(&self, keys: &Bound<'_, PyList>) -> PyResult<Call> {
        let keys = all_data(keys)?;
        self.write(Written::Keys(keys.clone().into()), Writes::of_batch(keys.len()), async |on| {
            Ok(exceptions(on.bulk.delete_many(keys).await))
        })
    }

    fn delete_range(&self, start: Data, end: Data) -> PyResult<Call> {
        let range = Fences::new(&start.0, Some(&end.0));
        self.write(Written::Range(range), Writes::Several, async |on| {
            on.client.clear(start.0, Some(end.0)).await
        })
    }

    /// Returns each parcel's scans, gap and staleness in milliseconds.
    fn where_many(&self, parcels: Vec<Data>, max_staleness_ms: u64) -> PyResult<Call> {
        let parcels: Vec<_> = parcels.into_iter().map(|parcel| parcel.0).collect();
        self.read(async move |on| {
            let answers = on.client.where_many(parcels, Duration::from_millis(max_staleness_ms));
            let answers = answers.map_ok(|found| {
                let staleness_ms = found.staleness_ms();
                (Records(found.scans), found.gap.map(|gap| (gap.reason, gap.complete_until)), staleness_ms)
            });
            answers.try_collect::<Vec<_>>().await
        })
    }

    /// Returns the depot, the hour and the count of each bucket.
    fn count(&self, selected: Selected, by: &str, is_consistent: bool) -> PyResult<Call> {
        let grouping = match by {
            "total" => Grouping::Total,
            "depot" => Grouping::Depot,
            "hour" => Grouping::Hour,
            _ => return Err(PyValueError::new_err(format!("records cannot be counted by {by}"))),
        };
        let selection = selected.into_selection()?;
        self.read(async move |on| {
            let Some(selection) = selection else { return Ok(Vec::new()) };
            let client = if is_consistent {
                on.client.at_own_snapshot_of(&selection).await?
            } else {
                on.client.clone()
            };
            let counts = client.count_by(selection, grouping).await;
            if is_consistent {
                client.release_own_snapshot().await;
            }
            Ok(counts?.into_iter().map(|(bucket, records)| (bucket.depot, bucket.hour, records)).collect())
        })
    }

    fn scan(
        &self,
        start: Option<Data>,
        end: Option<Data>,
        reverse: bool,
        limit: Option<u64>,
    ) -> PyResult<Source> {
        let range = ScanRange { from: start.unwrap_or_default().0, to: end.map(|end| end.0), reverse, limit };
        self.running().map(|on| Source::new(on.clone(), Some(on.client.scan(range))))
    }

    fn export(&self, selected: Selected, is_consistent: bool) -> PyResult<Source> {
        let (selection, on) = (selected.into_selection()?, self.running()?);
        Ok(match is_consistent {
            true => Source::new(
                on.clone(),
                selection.map(|selection| ConsistentExport::new(&on.client, selection)),
            ),
            false => Source::new(on.clone(), selection.map(|selection| on.client.export(selection))),
        })
    }

    fn find_table(&self, name: String) -> PyResult<Call> {
        self.read(async move |on| Ok(Table(on.client.table(&name).await?.current_table().cloned())))
    }

    fn in_table(this: Py<Core>, table: &Table) -> PyResult<Core> {
        let table = table.0.clone();
        Core::narrowed(this, move |client| client.with_table(table.clone()))
    }

    fn at(this: Py<Core>, snapshot: &str) -> PyResult<Core> {
        let id = snapshots::id_of(snapshot)?;
        Core::narrowed(this, move |client| client.at(id))
    }

    /// Returns its id, its revision and its gaps.
    fn open_snapshot(&self, keys: Keys, keep_s: f64) -> PyResult<Call> {
        let keep = snapshots::span_of(keep_s)?;
        self.read(async move |on| {
            Ok(snapshots::described(on.client.open_snapshot(&keys.into(), keep).await?))
        })
    }

    fn keep_snapshot(&self, snapshot: &str, keys: Keys, keep_s: f64) -> PyResult<Call> {
        let (id, keep) = (snapshots::id_of(snapshot)?, snapshots::span_of(keep_s)?);
        self.read(async move |on| Ok(on.client.keep_snapshot(id, &keys.into(), keep).await?.is_some()))
    }

    fn changes(
        &self,
        selected: Selected,
        cursor: Option<Data>,
        follow: bool,
        from_now: bool,
    ) -> PyResult<Source> {
        let (selection, on) = (selected.into_selection()?, self.running()?);
        selection.iter().try_for_each(|selection| on.client.check_selection(selection)).map_err(raise)?;
        let ranges = match selection {
            Some(Selection { keys, depots: None, .. }) => vec![keys],
            selection => selection.map(|selection| selection.ranges()).unwrap_or_default(),
        };
        let changes = |on| Changes::new(on, ranges, cursor.map(|cursor| cursor.0), follow, from_now);
        self.running().map(|on| Source::new(on.clone(), Some(changes(on))))
    }
}

fn exceptions(failures: Vec<(Bytes, Error)>) -> Vec<(Bytes, Exception)> {
    failures.into_iter().map(|(key, error)| (key, Exception(error))).collect()
}
