//! What processes send to each other: messages, requests and reports, and the bounds on their fields.

pub(crate) mod bounds;
pub mod gateway;
pub(crate) mod identity;
pub mod inventory;
pub mod inventory_poll;
mod loss_status;
pub(crate) mod message;
pub mod report;
pub mod request;
mod request_error;
pub(crate) mod secret;
pub mod status;
pub mod supply;
pub mod survey;
