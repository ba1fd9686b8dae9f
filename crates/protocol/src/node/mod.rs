mod effect;
pub use effect::*;
