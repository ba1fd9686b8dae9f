mod abandoning;
mod conversions;
mod errors;
mod fuzz;
mod generator;
mod language;
mod limits;
mod rig;
