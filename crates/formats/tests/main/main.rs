mod noise;
mod npy;
