mod chain;
mod cluster;
mod kernels;
mod local;
mod random;
