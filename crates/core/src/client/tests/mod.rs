//! The router against scripted machines, on a virtual clock.

mod chaos;
mod deadlines;
mod doubt;
mod former_groups;
mod one_address;
mod outage;
mod pressure;
mod probing;
mod reconnection;
mod retries;
mod routing;
mod sessions;
mod slow_link;
mod world;
mod writes;
