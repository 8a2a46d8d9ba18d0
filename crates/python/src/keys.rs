//! Keys as text, exactly as the `rightlink` program reads and prints them.

use bytes::Bytes;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rightlink_client::{KeyError, ScanKey, Where};

use crate::convert::Data;

#[pyfunction]
pub fn parse_key(text: &str) -> PyResult<Bytes> {
    ScanKey::parse_key(text).map_err(value_error)
}

#[pyfunction]
pub fn parse_bound(text: &str) -> PyResult<Bytes> {
    ScanKey::parse_bound(text).map_err(value_error)
}

#[pyfunction]
pub fn show_key(key: &[u8]) -> String {
    ScanKey::show_key(key)
}

#[pyfunction]
pub fn show_bound(bound: &[u8]) -> String {
    ScanKey::show(bound)
}

#[pyfunction]
pub fn show_bytes(key: &[u8]) -> String {
    ScanKey::show_bytes(key)
}

/// Says why no scan can have this parcel, if none can.
#[pyfunction]
pub fn fault_of_parcel(parcel: Data) -> Option<String> {
    Where::check_parcel(&parcel.0).err()
}

#[pyfunction]
pub fn is_text(key: &[u8]) -> bool {
    rightlink_wire::is_text(key)
}

fn value_error(error: KeyError) -> PyErr {
    PyValueError::new_err(error.to_string())
}
