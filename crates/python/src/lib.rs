//! `rightlink._native`, which gives the Rust client to the Python package in `clients/python`.
//!
//! It decides nothing about retries, routes or receipts. Each method of [`Core`](core::Core) returns a [`Call`](call::Call), which
//! both Python clients can finish, or a [`Source`](items::Source) of pages. So a new feature is one method here, its line in
//! `_native.pyi`, and one function in the package.
//!
//! A call's future is polled only on its Python caller's thread, and the client's own thread never touches Python. So a
//! cancellation or a signal drops the future at once, and the interpreter can end at any moment.
//!
//! No Python code may run beneath this module's frames. It could give up the interpreter's lock, and an interpreter that is ending
//! then unwinds the thread, which aborts the process. So the package passes only plain values, results are made without their classes'
//! constructors, and [no garbage is collected](convert::without_collecting) meanwhile.

// A test program would have to be linked with an interpreter.
#![cfg(not(test))]

mod call;
mod convert;
mod core;
mod feed;
mod fork;
mod items;
mod keys;
mod order;
mod running;
mod snapshots;

#[pyo3::pymodule(name = "_native")]
mod native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        call::{Bell, Call, Hold},
        core::{Core, Table},
        fork::{after_fork_in_child, after_fork_in_parent, before_fork},
        items::{Items, Source},
        keys::{fault_of_parcel, is_text, parse_bound, parse_key, show_bound, show_bytes, show_key},
    };

    #[pymodule_init]
    fn init(module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::convert::remember_package(module.py())
    }
}
