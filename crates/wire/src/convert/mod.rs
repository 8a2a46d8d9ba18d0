//! Between the messages as the code sees them and as the schema has them.

mod request;
mod response;
