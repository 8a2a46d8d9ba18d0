//! Arguments, results and errors, between Python's types and the Rust client's.

use bytes::Bytes;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use rightlink_client::{Error, FailureKind, Reason, Rows};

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

/// Reads all that an iterable gives. Nothing is sent before that, or one item's `TypeError` would hide what became of others.
pub fn all_data(items: &Bound<'_, PyAny>) -> PyResult<Vec<Bytes>> {
    items.try_iter()?.map(|item| Ok(item?.extract::<Data>()?.0)).collect()
}

/// Makes the package's `Key`s, without running any of its Python code for each.
pub struct KeyMaker<'py> {
    new_bytes: Bound<'py, PyAny>,
    class: Bound<'py, PyAny>,
}

impl<'py> KeyMaker<'py> {
    pub fn new(py: Python<'py>) -> PyResult<KeyMaker<'py>> {
        Ok(KeyMaker { new_bytes: py.get_type::<PyBytes>().getattr("__new__")?, class: class(py, "Key")? })
    }

    pub fn make(&self, key: &[u8]) -> PyResult<Bound<'py, PyAny>> {
        self.new_bytes.call1((&self.class, key))
    }
}

/// Returns one of the package's public classes.
pub fn class<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    py.import("rightlink")?.getattr(name)
}

/// Returns a list of each row's `Key` and value.
pub fn list_of_rows<'py>(py: Python<'py>, rows: &Rows) -> PyResult<Bound<'py, PyList>> {
    let (keys, list) = (KeyMaker::new(py)?, PyList::empty(py));
    rows.iter().try_for_each(|(key, value)| list.append((keys.make(key)?, value)))?;
    Ok(list)
}

/// Rows as a call's result.
pub struct Records(pub Rows);

impl<'py> IntoPyObject<'py> for Records {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        list_of_rows(py, &self.0)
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
    Python::attach(|py| Exception(error).into_pyobject(py).map_or_else(|failure| failure, PyErr::from_value))
}
