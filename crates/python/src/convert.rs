//! Arguments, results and errors, between Python's types and the Rust client's.

use bytes::Bytes;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyList, PyTuple};
use rightlink_client::{Client, Error, FailureKind, Reason, Rows};

/// A key or a value. Only `bytes` will do, since any other type could have been meant in several ways.
#[derive(Default)]
pub struct Data(pub Bytes);

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Data> {
        let Ok(bytes) = object.cast::<PyBytes>() else {
            let kind = object.get_type().name()?;
            return Err(PyTypeError::new_err(format!(
                "a key or a value must be bytes, not {kind}. Nothing was changed."
            )));
        };
        Ok(Data(Bytes::copy_from_slice(bytes.as_bytes())))
    }
}

/// Reads a whole list. Nothing is sent before that, or one item's `TypeError` would hide what became of others.
pub fn all_data(items: &Bound<'_, PyList>) -> PyResult<Vec<Bytes>> {
    items.iter().map(|item| Ok(item.extract::<Data>()?.0)).collect()
}

/// Makes Python objects. Before Python 3.12, making one can begin a collection, which runs finalizers.
#[expect(unsafe_code, reason = "the safe way is by the module `gc`, whose calls make objects themselves")]
pub fn without_collecting<T>(_: Python<'_>, make: impl FnOnce() -> T) -> T {
    // SAFETY: This thread holds the interpreter's lock, and both calls only set a flag.
    let was_enabled = unsafe { pyo3::ffi::PyGC_Disable() } != 0;
    let made = make();
    if was_enabled {
        // SAFETY: As above.
        unsafe { pyo3::ffi::PyGC_Enable() };
    }
    made
}

/// Makes the package's `Key`s, without running any of its Python code for each.
pub struct KeyMaker<'py> {
    new_bytes: Bound<'py, PyAny>,
    class: Bound<'py, PyAny>,
}

impl<'py> KeyMaker<'py> {
    /// Makes those of the client's table, or else of the default one.
    pub fn new(py: Python<'py>, client: Option<&Client>) -> PyResult<KeyMaker<'py>> {
        let is_of_bytes = client.and_then(Client::current_table).is_some_and(|table| !table.kind().is_timed);
        let class = class(py, if is_of_bytes { "_KeyOfBytes" } else { "Key" })?;
        Ok(KeyMaker { new_bytes: py.get_type::<PyBytes>().getattr("__new__")?, class })
    }

    pub fn make(&self, key: &[u8]) -> PyResult<Bound<'py, PyAny>> {
        self.new_bytes.call1((&self.class, key))
    }

    /// Returns a list of each row's `Key` and value.
    pub fn list_of(&self, rows: &Rows) -> PyResult<Bound<'py, PyList>> {
        let list = PyList::empty(self.class.py());
        rows.iter().try_for_each(|(key, value)| list.append((self.make(key)?, value)))?;
        Ok(list)
    }
}

static PACKAGE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();

/// Finds the package while it is being imported. To import it later could run a hook.
pub fn remember_package(py: Python<'_>) -> PyResult<()> {
    PACKAGE.get_or_try_init(py, || py.import("rightlink").map(Bound::unbind)).map(drop)
}

/// Returns one of the package's classes.
fn class<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    PACKAGE.get(py).expect("this module has been imported").bind(py).getattr(name)
}

/// Makes one of the package's named tuples.
pub fn named_tuple<'py>(
    py: Python<'py>,
    name: &str,
    fields: impl IntoPyObject<'py>,
) -> PyResult<Bound<'py, PyAny>> {
    py.get_type::<PyTuple>().getattr("__new__")?.call1((class(py, name)?, fields))
}

/// Rows as a call's result.
pub struct Records(pub Rows);

impl<'py> IntoPyObject<'py> for Records {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        KeyMaker::new(py, None)?.list_of(&self.0)
    }
}

/// An error as an instance of the package's exception for it.
pub struct Exception(pub Error);

impl<'py> IntoPyObject<'py> for Exception {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let name = match &self.0 {
            error if error.is_expired() => "Expired",
            error if error.is_stale_cursor() => "StaleCursor",
            error if error.why() == Reason::SnapshotTooOld => "SnapshotTooOld",
            error if error.why() == Reason::NoSuchTable => "NoSuchTable",
            error if error.why() == Reason::SnapshotGap => "SnapshotGap",
            Error::Invalid { .. } => "Invalid",
            Error::Refused { kind: Some(FailureKind::Denied), .. } => "Denied",
            Error::Refused { kind: Some(FailureKind::RolledBack), .. } => "RolledBack",
            Error::Refused { .. } => "Refused",
            Error::Unknown { .. } => "OutcomeUnknown",
        };
        class(py, name)?.call1((self.0.to_string().replace('\n', " "),))
    }
}

pub fn raise(error: Error) -> PyErr {
    Python::attach(|py| {
        let made = without_collecting(py, || Exception(error).into_pyobject(py));
        made.map_or_else(|failure| failure, PyErr::from_value)
    })
}
