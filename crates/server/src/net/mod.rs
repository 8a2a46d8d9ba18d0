//! Sockets: accepting, clients and peers.

pub(crate) mod address;
pub(crate) mod call;
pub(crate) mod cert_reloader;
pub(crate) mod clients;
pub(crate) mod format;
pub(crate) mod listener;
pub(crate) mod naming;
pub(crate) mod old_proxy;
pub(crate) mod peers;
pub(crate) mod stream;
pub(crate) mod web;
