mod abandoning;
mod errors;
mod fuzz;
mod generator;
mod language;
mod rig;
