//! `rightlink._native`, which gives the Rust client to the Python package in `clients/python`.
//!
//! It decides nothing about retries, routes or receipts. Each method of [`Core`](core::Core) returns a [`Call`](call::Call), which
//! both Python clients can finish, or a [`Source`](items::Source) of pages. So a new feature is one method here, its line in
//! `_native.pyi`, and one function in the package.
//!
//! A call's future is polled only on its Python caller's thread, and the client's own thread never touches Python. So a
//! cancellation or a signal drops the future at once, and the interpreter can end at any moment.

// A test program would have to be linked with an interpreter.
#![cfg(not(test))]

mod call;
mod convert;
mod core;
mod feed;
mod fork;
mod items;
mod keys;
mod running;
mod snapshots;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        call::{Bell, Call},
        core::{Core, Table},
        fork::{after_fork_in_child, after_fork_in_parent, before_fork},
        items::{Items, Source},
        keys::{is_text, parse_bound, parse_key, show_bound, show_key},
    };
}
