//! Between the messages as the code sees them and as the schema has them.

mod changes;
mod fields;
mod op;
mod parcels;
mod receipt;
mod request;
mod response;
mod shortcut;
mod snapshot;
mod summary;
mod sweep;
