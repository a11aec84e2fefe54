# A store whose regions are Raft groups
