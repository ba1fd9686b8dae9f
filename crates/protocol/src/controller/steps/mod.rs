//! The controller's steps: the code that asks the parts for decisions, and applies them.
//!
//! Only a step edits the view or changes more than one part. Steps lie outside the parts' folders, so the compiler
//! keeps them away from the parts' fields.

mod amending;
mod callers;
mod ingest;
mod losses;
mod membership;
mod plans;
mod progress;
mod requests;
